package operations

import (
	"context"
	"encoding/base64"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
	"ordex.invalid/ordex.git/internal/tools/admin"
	"ordex.invalid/ordex.git/internal/tools/importer"
)

// mountStoreDisks returns a cluster directory in which each store has a file system of its own, with a size in MiB.
func mountStoreDisks(t *testing.T, sizes ...int) string {
	directory := t.TempDir()
	for index, size := range sizes {
		path := filepath.Join(directory, fmt.Sprint("store-", index+1))
		require.NoError(t, os.Mkdir(path, 0o700))
		mountDisk(t, path, size)
	}
	return directory
}

func mountDisk(t *testing.T, path string, sizeMiB int) {
	if err := unix.Mount("tmpfs", path, "tmpfs", 0, fmt.Sprint("size=", sizeMiB<<20)); err != nil {
		t.Skipf("cannot mount a tmpfs: %v", err)
	}
	t.Cleanup(func() { assert.NoError(t, unix.Unmount(path, unix.MNT_DETACH)) })
}

// formatRows returns 1 MB of rows that hardly compress. format takes an ID and a body.
func formatRows(batch int64, format, separator string) string {
	random, body := rand.NewChaCha8([32]byte{byte(batch), byte(batch >> 8)}), make([]byte, 1500)
	rows := make([]string, 500)
	for index := range rows {
		_, _ = random.Read(body)
		rows[index] = fmt.Sprintf(format, batch*1000+int64(index), base64.StdEncoding.EncodeToString(body))
	}
	return strings.Join(rows, separator)
}

// loadUntilFull writes batches on eight connections, until each has been refused for lack of space.
func (c *testCluster) loadUntilFull(writeBatch func(connection *pgconn.PgConn, batch int64) error) {
	var batchCount atomic.Int64
	results := make(chan error, 8)
	for range cap(results) {
		connection, err := pgconn.Connect(c.t.Context(), c.DSNs[0])
		require.NoError(c.t, err)
		go func() {
			defer connection.Close(c.t.Context())
			for err == nil {
				err = writeBatch(connection, batchCount.Add(1))
			}
			results <- err
		}()
	}
	for range cap(results) {
		require.ErrorContains(c.t, <-results, pgerrcode.DiskFull)
	}
	c.t.Logf("%d batches were accepted", batchCount.Load()-int64(cap(results)))
}

func (c *testCluster) fillByInsert() {
	c.loadUntilFull(func(connection *pgconn.PgConn, batch int64) error {
		return connection.Exec(c.t.Context(), "INSERT INTO large VALUES "+formatRows(batch, "(%d, '%s')", ",")).Close()
	})
}

func (c *testCluster) fillByCopy() {
	c.loadUntilFull(func(connection *pgconn.PgConn, batch int64) error {
		var rows strings.Builder
		for part := range int64(4) {
			rows.WriteString(formatRows(4*batch+part, "%d\t%s\n", ""))
		}
		_, err := connection.CopyFrom(c.t.Context(), strings.NewReader(rows.String()), "COPY large FROM STDIN")
		return err
	})
}

// fillByGrowingCopy commits ever larger transactions, whose intents spill.
func (c *testCluster) fillByGrowingCopy() {
	connection, err := pgconn.Connect(c.t.Context(), c.DSNs[0])
	require.NoError(c.t, err)
	defer connection.Close(c.t.Context())
	for first := int64(4); err == nil; first *= 3 {
		var rows strings.Builder
		for batch := first; batch < 3*first; batch++ {
			rows.WriteString(formatRows(batch, "%d\t%s\n", ""))
		}
		_, err = connection.CopyFrom(c.t.Context(), strings.NewReader(rows.String()), "COPY large FROM STDIN")
	}
	require.ErrorContains(c.t, err, pgerrcode.DiskFull)
}

func (c *testCluster) fillByImport() {
	c.MustRun("TRUNCATE large")
	input := importer.Input{GetSample: func() []byte { return nil }}
	for batch := range int64(2000) {
		input.Parts = append(input.Parts, importer.Part{Open: func(context.Context) (io.ReadCloser, error) {
			return io.NopCloser(strings.NewReader(formatRows(batch, "%d\t%s\n", ""))), nil
		}})
	}
	_, err := importer.Run(c.t.Context(), importer.Options{DSNs: c.DSNs, Table: "large", ConnectionCount: 4}, input)
	require.ErrorContains(c.t, err, pgerrcode.DiskFull)
}

func TestFastLoadOnSmallFileSystemsStopsNoStore(t *testing.T) {
	t.Parallel()
	for name, fillDisks := range map[string]func(*testCluster){
		"insert": (*testCluster).fillByInsert, "copy": (*testCluster).fillByCopy, "import": (*testCluster).fillByImport,
		"growing_copy": (*testCluster).fillByGrowingCopy,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startClusterIn(t, mountStoreDisks(t, 64, 64, 64), 3)
			c.createTable("large")
			fillDisks(c)
			c.Expect("DELETE FROM first WHERE id > 200", "DELETE 100")
			require.NoError(t, c.GetCrashError())

			c.restartStores(func(string) error { return nil })
			c.waitForStatus(func(status *admin.Status) bool { return status.UnavailableGroupCount == 0 })
			c.Expect("DELETE FROM first WHERE id > 100", "DELETE 100")
			c.MustRun("DELETE FROM large WHERE id < 1100")
			c.MustRun("DROP TABLE large")
			require.Eventually(t, func() bool { return c.Run("UPDATE first SET body = 'changed'") == "UPDATE 100" }, sqltest.Timeout, 100*time.Millisecond)
			c.waitForStatus(func(status *admin.Status) bool { return status.UnderReplicatedGroupCount == 0 })
		})
	}
}

// The small disk is a follower of some groups, and catches up in bursts while another store is paused.
func TestWideRowsFillNoSmallFileSystem(t *testing.T) {
	t.Parallel()
	c := startClusterIn(t, mountStoreDisks(t, 100, 900, 900), 3)
	c.MustRun("CREATE TABLE files (id int PRIMARY KEY, content bytea) WITH (split_count = 8, split_min = 0, split_max = 8000)")
	insertRow := func(connection *pgconn.PgConn, number int64, rowBytes int) error {
		content := make([]byte, rowBytes)
		_, _ = rand.NewChaCha8([32]byte{byte(number)}).Read(content)
		return connection.ExecParams(t.Context(), fmt.Sprintf("INSERT INTO files VALUES (%d, $1)", number*331%8000), [][]byte{content}, nil, []int16{1}, nil).Read().Err
	}
	for number := range int64(30) {
		require.NoError(t, insertRow(c.PgConn, number, 1_500_000))
	}
	for number := range int64(24) {
		require.ErrorContains(t, insertRow(c.PgConn, 30+number, 3_000_000), "row is too big for the smallest disk of a store")
	}
	var writers sync.WaitGroup
	for firstNumber := range int64(8) {
		client := sqltest.Connect(t, c.DSNs[0])
		writers.Go(func() {
			for number := 100 + firstNumber; number < 180; number += 8 {
				if err := insertRow(client.PgConn, number, 1_500_000); err != nil {
					assert.Contains(t, []string{pgerrcode.DiskFull, pgerrcode.SystemError}, sqltest.GetCode(err), err)
				}
			}
		})
	}
	c.Stores[1].Pause()
	time.Sleep(4 * time.Second)
	c.Stores[1].Resume()
	writers.Wait()
	c.MustRun("DROP TABLE files")
	c.waitForStatus(func(status *admin.Status) bool { return status.UnderReplicatedGroupCount == 0 })
	require.NoError(t, c.GetCrashError())
}
