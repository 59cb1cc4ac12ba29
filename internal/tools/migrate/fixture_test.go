package migrate

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

// fixture is a source and an empty target.
type fixture struct {
	t *testing.T
	// ctx has a timeout that only turns a hang into a failure.
	ctx            context.Context
	options        Options
	source, target *sqltest.Client
	cluster        *cluster.Cluster
}

var sourceServerSettings = []string{"wal_level=logical", "fsync=off", "shared_buffers=32MB"}

func newFixture(t *testing.T, script string) *fixture {
	t.Parallel()
	return newFixtureWithSource(t, clustertest.StartPostgres(t, sourceServerSettings...).DSN, script)
}

func newFixtureWithSource(t *testing.T, sourceDSN, script string) *fixture {
	return newFixtureWithServers(t, sourceDSN, sqltest.StartCluster(t), script)
}

func newFixtureWithServers(t *testing.T, sourceDSN string, target *cluster.Cluster, script string) *fixture {
	targetDSN := target.DSNs[0]
	ctx, cancel := context.WithTimeout(t.Context(), 4*sqltest.Timeout)
	t.Cleanup(cancel)
	options := Options{SourceDSN: sourceDSN, TargetDSNs: []string{targetDSN}, ConnectionCount: 2, OnProgress: func(message string) { t.Log(message) }}
	f := &fixture{t, ctx, options, sqltest.Connect(t, sourceDSN), sqltest.Connect(t, targetDSN), target}
	f.source.MustRun(script)
	return f
}

// hasSourceVersion reports whether the source has at least majorVersion.
func (f *fixture) hasSourceVersion(majorVersion int) bool {
	return f.source.MustRun(fmt.Sprintf("SELECT current_setting('server_version_num')::int >= %d", majorVersion*10000)) == "t"
}

func readScript(t *testing.T, name string) string {
	script, err := os.ReadFile("testdata/" + name)
	require.NoError(t, err)
	return string(script)
}

// withHook returns options that call hook at the first message with prefix.
func withHook(options Options, prefix string, hook func()) Options {
	reportProgress, callOnce := options.OnProgress, sync.OnceFunc(hook)
	options.OnProgress = func(message string) {
		if reportProgress(message); strings.HasPrefix(message, prefix) {
			callOnce()
		}
	}
	return options
}

// runningStart is a call of Start in the background. Its functions return the result.
type runningStart struct{ wait, stop func() error }

// startUntil runs Start, and returns once that has reported a message with prefix.
func (f *fixture) startUntil(options Options, prefix string) runningStart {
	ctx, cancel := context.WithCancel(f.ctx)
	reported, finished := make(chan struct{}), make(chan struct{})
	markReported := sync.OnceFunc(func() { close(reported) })
	options.OnProgress = func(message string) {
		if f.t.Log(message); strings.HasPrefix(message, prefix) {
			markReported()
		}
	}
	var err error
	go func() {
		defer close(finished)
		err = Start(ctx, options, true)
	}()
	waitForResult := func() error { <-finished; return err }
	start := runningStart{waitForResult, func() error { cancel(); return waitForResult() }}
	f.t.Cleanup(func() { _ = start.stop() })
	select {
	case <-reported:
	case <-finished:
		require.FailNow(f.t, "Start ended early", "error: %v", err)
	}
	return start
}

func (f *fixture) startFollowing() runningStart {
	start := f.startUntil(f.options, "Following")
	f.target.WaitUntil("SELECT phase FROM ordex_migration.state", phaseFollowing)
	return start
}

func (f *fixture) listDifferences() (differences []string) {
	results, err := Verify(f.ctx, f.options)
	require.NoError(f.t, err)
	require.NotEmpty(f.t, results)
	for _, result := range results {
		for _, difference := range result.Differences {
			differences = append(differences, result.Name+": "+difference)
		}
	}
	return differences
}

// assertEqualResults ignores the order of the rows.
func (f *fixture) assertEqualResults(queries ...string) {
	for _, query := range queries {
		listLines := func(client *sqltest.Client) []string {
			return slices.Sorted(strings.SplitSeq(client.MustRun(query), "\n"))
		}
		assert.Equal(f.t, listLines(f.source), listLines(f.target), query)
	}
}

// commitProxy forwards connections to a gateway, and ends those of the next faultCount commits, alternately before and
// after the gateway gets the COMMIT. The client cannot tell which.
type commitProxy struct {
	dsn        string
	faultCount atomic.Int64
}

// startProxy returns the URL of a proxy for dsn. It forwards the replies, and forwardRequests the other direction.
func startProxy(t *testing.T, dsn string, forwardRequests func(client, server net.Conn, replies *sync.WaitGroup)) string {
	address, err := url.Parse(dsn)
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	serverAddress := address.Host
	address.Host = listener.Addr().String()
	forwardConnection := func(client net.Conn) {
		defer client.Close()
		server, err := net.Dial("tcp", serverAddress)
		if err != nil {
			return
		}
		defer server.Close()
		var replies sync.WaitGroup
		replies.Go(func() {
			_, _ = io.Copy(client, server)
			_ = client.Close()
		})
		forwardRequests(client, server, &replies)
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go forwardConnection(client)
		}
	}()
	return address.String()
}

func startCommitProxy(t *testing.T, dsn string) *commitProxy {
	proxy := &commitProxy{}
	proxy.dsn = startProxy(t, dsn, proxy.forwardRequests)
	return proxy
}

func (p *commitProxy) forwardRequests(client, gateway net.Conn, replies *sync.WaitGroup) {
	var err error
	for buffer := make([]byte, 64<<10); err == nil; {
		var length int
		length, err = client.Read(buffer)
		if bytes.Equal(buffer[:length], []byte("Q\x00\x00\x00\x0bcommit\x00")) && p.faultCount.Load() > 0 {
			_ = client.Close()
			if p.faultCount.Add(-1)%2 == 0 {
				_, _ = gateway.Write(buffer[:length])
				replies.Wait()
			}
			return
		}
		_, _ = gateway.Write(buffer[:length])
	}
}
