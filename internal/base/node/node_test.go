package node

import (
	"context"
	"crypto/tls"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/base/certs"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/testing/clustertest"
)

func newTestConfig(t *testing.T) Config {
	return Config{HTTPAddress: clustertest.ReserveAddress(t), LogLevel: "error", LogFormat: "text"}
}

func getStatusCode(client *http.Client, url string) (int, error) {
	response, err := client.Get(url)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	return response.StatusCode, err
}

func TestReadinessFollowsStartAndDrain(t *testing.T) {
	config := newTestConfig(t)
	requireStatus := func(path string, expected int) {
		code, err := getStatusCode(http.DefaultClient, "http://"+config.HTTPAddress+path)
		require.NoError(t, err)
		require.Equal(t, expected, code, path)
	}
	ctx, cancel := context.WithCancel(t.Context())
	require.NoError(t, Run(ctx, config, &transport.Config{}, func(markReady func()) error {
		requireStatus("/ready", http.StatusServiceUnavailable)
		markReady()
		for _, path := range []string{"/ready", "/health", "/metrics", "/debug/pprof/heap"} {
			requireStatus(path, http.StatusOK)
		}
		cancel()
		requireStatus("/ready", http.StatusServiceUnavailable)
		requireStatus("/health", http.StatusOK)
		return nil
	}))
}

func TestEachEndpointRequiresItsCredential(t *testing.T) {
	config, network := newTestConfig(t), &transport.Config{CertsDirectory: t.TempDir()}
	require.NoError(t, certs.Generate(network.CertsDirectory, nil, time.Hour))
	credentials, err := certs.Load(network.CertsDirectory)
	require.NoError(t, err)
	paths := []string{"/health", "/ready", "/metrics", "/debug/pprof/heap", "/debug/pprof/symbol"}
	require.NoError(t, Run(t.Context(), config, network, func(markReady func()) error {
		markReady()
		for certificateName, allowedPaths := range map[string][]string{"": paths[:2], "monitor": paths[:3], "node": paths} {
			tlsConfig := &tls.Config{RootCAs: credentials.GetNodeConfig().RootCAs}
			if certificateName != "" {
				base := filepath.Join(network.CertsDirectory, certificateName)
				pair, err := tls.LoadX509KeyPair(base+".crt", base+".key")
				require.NoError(t, err)
				tlsConfig.Certificates = []tls.Certificate{pair}
			}
			client := &http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig}}
			for _, path := range paths {
				expected := http.StatusForbidden
				if slices.Contains(allowedPaths, path) {
					expected = http.StatusOK
				}
				code, err := getStatusCode(client, "https://"+config.HTTPAddress+path)
				require.NoError(t, err)
				require.Equal(t, expected, code, "%s with the certificate %q", path, certificateName)
			}
		}
		return nil
	}))
}

func TestInvalidSettings(t *testing.T) {
	for message, config := range map[string]Config{
		"--log-level":  {LogLevel: "loud", LogFormat: "text"},
		"--log-format": {LogLevel: "error", LogFormat: "xml"},
		"without TLS":  {LogLevel: "error", LogFormat: "text", HTTPAddress: "0.0.0.0:0"},
	} {
		require.ErrorContains(t, Run(t.Context(), config, &transport.Config{}, func(func()) error { return nil }), message)
	}
}

func TestVolatileFileReachesTheKernelOnlyOnSync(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	file, err := volatileFS{FS: vfs.Default}.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer file.Close()
	requireContent := func(expected string) {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, expected, string(content))
	}
	_, err = file.Write([]byte("abc"))
	require.NoError(t, err)
	_, err = file.WriteAt([]byte("X"), 1)
	require.NoError(t, err)
	requireContent("")
	require.NoError(t, file.SyncData())
	requireContent("aXc")
}

func TestServerOutlivesTheReaderOfItsLog(t *testing.T) {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer writer.Close()
	require.NoError(t, reader.Close())
	address, httpAddress := clustertest.ReserveAddress(t), clustertest.ReserveAddress(t)
	server := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), "meta", "--listen", address, "--meta", address, "--http", httpAddress, "--data-dir", t.TempDir())
	server.Stderr = writer
	require.NoError(t, server.Start())
	assert.Eventually(t, func() bool {
		code, _ := getStatusCode(http.DefaultClient, "http://"+httpAddress+"/ready")
		return code == http.StatusOK
	}, time.Minute, 20*time.Millisecond)
	require.NoError(t, server.Process.Signal(syscall.SIGTERM))
	require.NoError(t, server.Wait())
}
