package objectstore

import (
	"bytes"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"
)

func startMockBucket(t *testing.T, prefix string, handler http.HandlerFunc) *bucket {
	server := httptest.NewTLSServer(handler)
	t.Cleanup(server.Close)
	transport, err := newTransport(time.Second, time.Minute)
	require.NoError(t, err)
	transport.connections.TLSClientConfig = server.Client().Transport.(*http.Transport).TLSClientConfig
	client, err := minio.NewCore(server.Listener.Addr().String(), &minio.Options{
		Creds: credentials.NewStaticV4("test", "test", ""), Secure: true, Region: "test", Transport: transport, MaxRetries: 1,
	})
	require.NoError(t, err)
	return &bucket{client, transport, "backups", prefix}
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

// interruptedWriter closes the connection after a part of the response body.
type interruptedWriter struct{ http.ResponseWriter }

func (w interruptedWriter) Write(content []byte) (int, error) {
	_, _ = w.ResponseWriter.Write(content[:min(len(content), 1000)])
	w.ResponseWriter.(http.Flusher).Flush()
	panic(http.ErrAbortHandler)
}

func TestReadResumesAfterEachLostConnection(t *testing.T) {
	t.Parallel()
	content := []byte(strings.Repeat("0123456", 2000))
	for _, ignoresRange := range []bool{false, true} {
		location := startMockBucket(t, "shop", func(writer http.ResponseWriter, request *http.Request) {
			if ignoresRange {
				request.Header.Del("Range")
			}
			http.ServeContent(interruptedWriter{writer}, request, "", time.Unix(1, 0), bytes.NewReader(content))
		})
		actual, err := Read(t.Context(), location, "file", nil)
		if ignoresRange {
			require.ErrorIs(t, err, errRangeIgnored)
		} else {
			require.NoError(t, err)
			require.Equal(t, content, actual)
		}
	}
}

func TestLostConnectionIsNoEndOfFile(t *testing.T) {
	t.Parallel()
	location := startMockBucket(t, "shop", func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodGet {
			panic(http.ErrAbortHandler)
		}
		http.ServeContent(writer, request, "", time.Unix(1, 0), strings.NewReader("content"))
	})
	location.transport.retryTimeout = 0
	_, err := Read(t.Context(), location, "file", nil)
	require.ErrorContains(t, err, "s3://backups/shop/file")
	require.NotErrorIs(t, err, io.EOF)
}

func TestWriteRepeatsUploadThatWasCorruptedBehindTLS(t *testing.T) {
	t.Parallel()
	var isCorrupted atomic.Bool
	var stored atomic.Value
	location := startMockBucket(t, "shop", func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		if !isCorrupted.Swap(true) {
			body[0] ^= 1
		}
		actual, expected := md5.Sum(body), request.Header.Get("Content-MD5")
		if expected != "" && expected != base64.StdEncoding.EncodeToString(actual[:]) {
			http.Error(writer, "<Error><Code>BadDigest</Code></Error>", http.StatusBadRequest)
			return
		}
		stored.Store(string(body))
	})
	require.NoError(t, location.Write(t.Context(), "file", []byte("content")))
	require.Equal(t, "content", stored.Load())
}

func TestRequestsOutlastThrottling(t *testing.T) {
	t.Parallel()
	var requestCount atomic.Int64
	location := startMockBucket(t, "shop", func(writer http.ResponseWriter, request *http.Request) {
		switch {
		case strings.HasSuffix(request.URL.Path, "forbidden"):
			http.Error(writer, "<Error><Code>AccessDenied</Code></Error>", http.StatusForbidden)
		case requestCount.Add(1)%4 != 0:
			http.Error(writer, "<Error><Code>SlowDown</Code></Error>", http.StatusServiceUnavailable)
		default:
			http.ServeContent(writer, request, "", time.Unix(1, 0), strings.NewReader("<ListBucketResult/>"))
		}
	})
	require.NoError(t, location.Write(t.Context(), "file", []byte("content")))
	content, err := Read(t.Context(), location, "file", nil)
	require.NoError(t, err)
	require.Equal(t, "<ListBucketResult/>", string(content))
	_, err = location.List(t.Context(), "manifests")
	require.NoError(t, err)
	err = location.Write(t.Context(), "forbidden", nil)
	require.Error(t, err)
	require.False(t, location.transport.isTransient(err))
}

func TestOpenFileDropsNoPartOfItsAddress(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		http.ServeContent(writer, request, "", time.Unix(1, 0), strings.NewReader(request.URL.Path))
	}))
	defer server.Close()
	for _, name := range []string{"AWS_REGION", "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"} {
		t.Setenv(name, "test")
	}
	t.Setenv("AWS_ENDPOINT_URL_S3", server.URL+"/")
	for _, key := range []string{"daily//orders.csv", "./orders.csv", "/orders.csv", "daily/", "a b+c%2F#d.csv"} {
		file, _, err := OpenFile(t.Context(), "s3://exports/"+key)
		require.NoError(t, err)
		requestedPath, err := io.ReadAll(file)
		require.NoError(t, errors.Join(err, file.Close()))
		require.Equal(t, "/exports/"+key, string(requestedPath))
	}
	_, _, err := OpenFile(t.Context(), "s3://exports/daily/../orders.csv")
	require.ErrorContains(t, err, "ambiguous")
	for _, endpoint := range []string{server.URL + "/tenant", server.URL + "?tenant=1", strings.Replace(server.URL, "http", "ftp", 1)} {
		t.Setenv("AWS_ENDPOINT_URL_S3", endpoint)
		_, _, err = OpenFile(t.Context(), "s3://exports/orders.csv")
		require.ErrorContains(t, err, "AWS_ENDPOINT_URL")
	}
}

func TestReadOfAnObjectThatEachRequestFindsReplaced(t *testing.T) {
	t.Parallel()
	var requestCount atomic.Int64
	location := startMockBucket(t, "shop", func(writer http.ResponseWriter, request *http.Request) {
		content := strings.Repeat("x", int(requestCount.Add(1)))
		writer.Header().Set("ETag", strconv.Quote(content))
		http.ServeContent(writer, request, "", time.Unix(1, 0), strings.NewReader(content))
	})
	content, err := Read(t.Context(), location, "head", nil)
	require.NoError(t, err)
	require.Equal(t, "x", string(content))
}

func TestCreateIsRepeatedAfterAConflict(t *testing.T) {
	t.Parallel()
	var hasConflicted atomic.Bool
	location := startMockBucket(t, "shop", func(writer http.ResponseWriter, _ *http.Request) {
		if hasConflicted.Swap(true) {
			http.Error(writer, "<Error><Code>PreconditionFailed</Code></Error>", http.StatusPreconditionFailed)
		} else {
			http.Error(writer, "<Error><Code>ConditionalRequestConflict</Code></Error>", http.StatusConflict)
		}
	})
	require.ErrorIs(t, location.Create(t.Context(), "file", nil), fs.ErrExist)
}
