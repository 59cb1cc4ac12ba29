// Package sqltest runs SQL on test clusters, and compares scripts with PostgreSQL.
package sqltest

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

// Timeout bounds a statement or a wait. It only turns a hang into a failure.
const Timeout = 2 * time.Minute

// StartCluster starts the smallest replicated cluster, with two gateways that get gatewayFlags.
func StartCluster(t testing.TB, gatewayFlags ...string) *cluster.Cluster {
	t.Helper()
	return clustertest.Start(t, cluster.Options{MetaCount: 1, GatewayCount: 2, Flags: map[cluster.Role][]string{cluster.RoleGateway: gatewayFlags}})
}

// Client is a connection that ends with the test.
type Client struct {
	*pgconn.PgConn
	t       testing.TB
	notices []string
	// lastError is that of the last Run, for failure messages.
	lastError error
}

// Connect opens a connection.
func Connect(t testing.TB, dsn string) *Client {
	t.Helper()
	client := &Client{t: t}
	config, err := pgconn.ParseConfig(dsn)
	require.NoError(t, err)
	config.OnNotice = func(_ *pgconn.PgConn, notice *pgconn.Notice) {
		client.notices = append(client.notices, notice.Severity+" "+notice.Code)
	}
	client.PgConn, err = pgconn.ConnectConfig(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(func() { client.Conn().Close() })
	return client
}

// GetCode returns the SQLSTATE of err, its text if it has none, or "" for nil.
func GetCode(err error) string {
	if cause, isSQLError := errors.AsType[*pgconn.PgError](err); isSQLError {
		return cause.Code
	} else if err != nil {
		return err.Error()
	}
	return ""
}

// Run sends a query string. It returns one line per row, with | between the values, or for a statement
// without a result its command tag; and then "ERROR" and the SQLSTATE if the string failed.
// COPY FROM STDIN takes its data from the lines after the first.
func (c *Client) Run(text string) string {
	ctx, cancel := context.WithTimeout(c.t.Context(), Timeout)
	defer cancel()
	lines, err := c.collectLines(ctx, text)
	c.lastError = err
	if err != nil {
		lines = append(lines, "ERROR "+GetCode(err))
	}
	return strings.Join(lines, "\n")
}

func (c *Client) collectLines(ctx context.Context, text string) (lines []string, err error) {
	switch command, data, _ := strings.Cut(text, "\n"); {
	case strings.Contains(command, "FROM STDIN"):
		tag, err := c.CopyFrom(ctx, strings.NewReader(data), command)
		return []string{tag.String()}, err
	case strings.Contains(command, "TO STDOUT"):
		var output strings.Builder
		tag, err := c.CopyTo(ctx, &output, text)
		return []string{output.String() + tag.String()}, err
	}
	results := c.Exec(ctx, text)
	for results.NextResult() {
		result := results.ResultReader()
		for result.NextRow() {
			lines = append(lines, formatRow(result.Values()))
		}
		if tag, err := result.Close(); err == nil && !tag.Select() {
			lines = append(lines, tag.String())
		}
	}
	return lines, results.Close()
}

func formatRow(values [][]byte) string {
	fields := make([][]byte, len(values))
	for i, value := range values {
		fields[i] = value
		if value == nil {
			fields[i] = []byte("NULL")
		}
	}
	return string(bytes.Join(fields, []byte("|")))
}

// MustRun is Run, but fails the test if the query string fails.
func (c *Client) MustRun(text string) string {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), Timeout)
	defer cancel()
	lines, err := c.collectLines(ctx, text)
	require.NoError(c.t, err, text)
	return strings.Join(lines, "\n")
}

// Expect asserts the output of Run.
func (c *Client) Expect(text, expected string) {
	c.t.Helper()
	actual := c.Run(text)
	assert.Equal(c.t, expected, actual, "%s: %v", text, c.lastError)
}

// WaitUntil repeats a query until its output is expected.
func (c *Client) WaitUntil(text, expected string) {
	c.t.Helper()
	for deadline := time.Now().Add(Timeout); c.MustRun(text) != expected; time.Sleep(10 * time.Millisecond) {
		require.True(c.t, time.Now().Before(deadline), "%s never returned %q", text, expected)
	}
}

// CompareScripts runs each testdata/*.sql file on the Ordex gateway at dsn and on PostgreSQL, and requires
// the same output, notices and transaction status. A query string starts at each line that is neither
// indented nor a comment; one leading tab is removed from the lines that continue it.
func CompareScripts(t *testing.T, dsn string, postgresSettings ...string) {
	reference := clustertest.StartPostgres(t, append(postgresSettings, "timezone=UTC")...)
	paths, err := filepath.Glob("testdata/*.sql")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			script, err := os.ReadFile(path)
			require.NoError(t, err)
			expected, actual := Connect(t, reference.DSN), Connect(t, dsn)
			for line := range strings.SplitSeq(strings.ReplaceAll(string(script), "\n\t", "\x00"), "\n") {
				if text := strings.ReplaceAll(line, "\x00", "\n"); text != "" && !strings.HasPrefix(text, "--") {
					outcome := actual.DescribeOutcome(text)
					require.Equal(t, expected.DescribeOutcome(text), outcome, "%s: %v", text, actual.lastError)
				}
			}
		})
	}
}

// DescribeOutcome runs text, and returns its notices, its output and the transaction status.
func (c *Client) DescribeOutcome(text string) string {
	c.notices = nil
	output := c.Run(text)
	return strings.Join(append(c.notices, output, "status "+string(c.TxStatus())), "\n")
}
