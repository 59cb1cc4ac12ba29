package objectstore

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"
)

func startMockBucket(t *testing.T, prefix string, handler http.HandlerFunc) *bucket {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	transport, err := newTransport(time.Second)
	require.NoError(t, err)
	client, err := minio.New(server.Listener.Addr().String(), &minio.Options{Creds: credentials.NewStaticV4("test", "test", ""), Region: "test", Transport: transport})
	require.NoError(t, err)
	return &bucket{client, "backups", prefix}
}

func TestReadResumesStalledResponse(t *testing.T) {
	t.Parallel()
	content := []byte(strings.Repeat("0123456", 10_000))
	for _, isReplaced := range []bool{false, true} {
		var hasStalled atomic.Bool
		location := startMockBucket(t, "shop", func(writer http.ResponseWriter, request *http.Request) {
			writer.Header().Set("ETag", fmt.Sprintf(`"%t"`, isReplaced && hasStalled.Load()))
			if request.Method == http.MethodHead || hasStalled.Swap(true) {
				http.ServeContent(writer, request, "", time.Unix(1, 0), bytes.NewReader(content))
				return
			}
			writer.Header().Set("Content-Length", fmt.Sprint(len(content)))
			writer.Header().Set("Last-Modified", time.Unix(1, 0).UTC().Format(http.TimeFormat))
			_, _ = writer.Write(content[:len(content)/2+1])
			<-request.Context().Done()
		})
		actual, err := Read(t.Context(), location, "file", nil)
		if isReplaced {
			require.ErrorContains(t, err, "replaced")
		} else {
			require.NoError(t, err)
			require.Equal(t, content, actual)
		}
	}
}

func TestListFindsKeysWithOrWithoutLeadingSlash(t *testing.T) {
	t.Parallel()
	for _, storedPrefix := range []string{"/shop/manifests/", "shop/manifests/"} {
		location := startMockBucket(t, "/shop", func(writer http.ResponseWriter, request *http.Request) {
			contents := ""
			if request.URL.Query().Get("prefix") == storedPrefix {
				contents = "<Contents><Key>" + storedPrefix + "first</Key></Contents>"
			}
			fmt.Fprint(writer, "<ListBucketResult>", contents, "</ListBucketResult>")
		})
		names, err := location.List(t.Context(), "manifests")
		require.NoError(t, err)
		require.Equal(t, []string{"first"}, names)
	}
}
