package chaos

import (
	"cmp"
	"context"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/api/backup/continuous"
	"ordex.invalid/ordex.git/internal/testing/chaos/history"
	"ordex.invalid/ordex.git/internal/tools/backup"
	"ordex.invalid/ordex.git/internal/tools/cluster"
	"ordex.invalid/ordex.git/internal/tools/importer"
)

const (
	importPartCount    = 3
	importPartRowCount = 400
	importRowCount     = importPartCount * importPartRowCount
)

var (
	importAction = action{name: "import", run: (*client).importTable, timeout: longTimeout}
	backupAction = action{name: "backup_and_restore", run: (*client).backUpAndRestore, timeout: longTimeout}
	// The continuous backup may not reach the time before the restore gives up.
	restoreTimeAction = action{name: "restore_to_time", run: (*client).restoreToPresent, timeout: longTimeout, expectedSQLStates: []string{pgerrcode.InvalidParameterValue}}
)

// newJobTableName returns a name that no request of an abandoned connection can refer to.
func (c *client) newJobTableName() string { return fmt.Sprintf("chaos_job_%x", c.random.Uint64()) }

// dropJobTables drops the table of an action. After the faults it drops those of all failed actions too,
// which also ends their imports.
func (c *client) dropJobTables(ctx context.Context, names ...string) error {
	if c.isFinal {
		_, err := c.query(ctx, func(values row) { names = append(names, string(values.values[0])) }, "SELECT name FROM ordex_tables WHERE name LIKE 'chaos_job_%'")
		if err != nil {
			return err
		}
	}
	_, err := c.execute(ctx, "DROP TABLE IF EXISTS "+strings.Join(names, ", "))
	return err
}

// importTable imports into a new table, which must then have all rows, or none if the import failed.
func (c *client) importTable(ctx context.Context, event *history.Event) error {
	return c.importTableWithHook(ctx, event, nil)
}

// importTableWithHook is importTable with an importer.Options.OnSent.
func (c *client) importTableWithHook(ctx context.Context, event *history.Event, onSent func()) error {
	if !c.isOrdex {
		return nil
	}
	name := c.newJobTableName()
	_, err := c.execute(ctx, fmt.Sprintf(`CREATE TABLE %s (id bigint PRIMARY KEY REFERENCES %[1]s, number bigint UNIQUE)
		WITH (split_count = 6, split_min = 0, split_max = %d)`, name, keySpace))
	if err != nil {
		return err
	}
	input := importer.Input{GetSample: func() []byte { return nil }}
	damagesRuns := onSent == nil && !c.isFinal && c.backupDirectory != "" && c.random.IntN(3) == 0
	for part := range int64(importPartCount) {
		var data strings.Builder
		for number := part; number < importRowCount; number += importPartCount {
			fmt.Fprintf(&data, "%d\t%d\n", scatter(number), number)
		}
		input.Parts = append(input.Parts, importer.Part{Open: func(ctx context.Context) (io.ReadCloser, error) {
			// The pauses let faults strike while the stores hold runs.
			sleepRandomly(ctx, c.random, 600*time.Millisecond)
			if damagesRuns && part == importPartCount-1 {
				damagesRuns = false
				c.damageRunFile()
			}
			return io.NopCloser(strings.NewReader(data.String())), nil
		}})
	}
	_, importErr := importer.Run(ctx, importer.Options{DSNs: c.dsns, Table: name, ConnectionCount: 1, OnSent: onSent}, input)
	for _, column := range []string{"id", "number"} {
		var rowCount, sum int64
		_, err := c.query(ctx, func(values row) {
			rowCount++
			if number := values.getNumber("number"); values.getNumber("id") == scatter(number) {
				sum += number
			}
		}, fmt.Sprintf("SELECT * FROM %s ORDER BY %s LIMIT %d", name, column, 2*importRowCount))
		if err != nil {
			return cmp.Or(importErr, err)
		}
		if (rowCount != importRowCount || sum != importRowCount*(importRowCount-1)/2) && (importErr == nil || rowCount > 0) {
			event.AddViolation(history.Completeness, fmt.Sprintf("an import that returned %v has %d rows by %s, with sum %d", importErr, rowCount, column, sum))
		}
	}
	return cmp.Or(importErr, c.dropJobTables(ctx, name))
}

// damageRunFile overwrites a checksum in the runs of any job. Its store notices that only when it builds the
// partition, so an import needs another round.
func (c *client) damageRunFile() {
	// A job may delete its files at any time, so errors are expected.
	paths, _ := filepath.Glob(filepath.Join(filepath.Dir(c.backupDirectory), "store-*", "runs", "*", "*.run"))
	if len(paths) == 0 {
		return
	}
	file, err := os.OpenFile(drawElement(c.random, paths...), os.O_WRONLY, 0)
	if err == nil {
		_, _ = file.Write(make([]byte, crc32.Size))
		file.Close()
	}
}

// backUpAndRestore restores two tables of a new backup. They must agree, and count as a read of their versions.
func (c *client) backUpAndRestore(ctx context.Context, event *history.Event) error {
	if c.backupDirectory == "" {
		return nil
	}
	options := backup.Options{DSN: c.dsns[c.gateway], Location: c.backupDirectory}
	written, err := backup.Write(ctx, options)
	if err != nil {
		return err
	}
	return c.checkRestore(ctx, event, options, backup.Selection{BackupName: written.Name})
}

// restoreToPresent is backUpAndRestore for the continuous backup.
func (c *client) restoreToPresent(ctx context.Context, event *history.Event) error {
	if c.archiveDirectory == "" {
		return nil
	}
	selection := backup.Selection{Time: continuous.FormatTime(time.Now().Add(time.Millisecond).UnixMicro())}
	return c.checkRestore(ctx, event, backup.Options{DSN: c.dsns[c.gateway], Location: c.archiveDirectory}, selection)
}

func (c *client) checkRestore(ctx context.Context, event *history.Event, options backup.Options, selection backup.Selection) error {
	streams, items := c.newJobTableName(), c.newJobTableName()
	for original, restored := range map[string]string{"chaos_streams": streams, "chaos_items": items} {
		selection.TableName, selection.NewTableName = original, restored
		if _, err := backup.Restore(ctx, options, selection); err != nil {
			return err
		}
	}
	var expected []item
	_, err := c.query(ctx, func(values row) {
		stream, version := values.getNumber("id"), values.getNumber("version")
		event.Observe(stream, version)
		event.RowCount++
		for offset := int64(0); stream < itemStreamCount && offset < windowSizes[stream]; offset++ {
			expected = append(expected, item{stream, 2*version + offset})
		}
	}, "SELECT * FROM "+streams+" ORDER BY id")
	if err != nil {
		return err
	}
	matchCount := 0
	rowCount, err := c.query(ctx, func(values row) {
		payload, _ := values.get("payload")
		if matchCount < len(expected) && values.getNumber("id") == expected[matchCount].getID() && string(payload) == expected[matchCount].getPayload() {
			matchCount++
		}
	}, "SELECT * FROM "+items+" ORDER BY stream_id, ordinal")
	if err != nil {
		return err
	}
	if event.RowCount != streamCount || matchCount != len(expected) || rowCount != int64(len(expected)) {
		event.AddViolation(history.Snapshot, fmt.Sprintf("backup %s has %d streams and %d items, of which %d match their versions; expected %d",
			selection.BackupName+selection.Time, event.RowCount, rowCount, matchCount, len(expected)))
	}
	return c.dropJobTables(ctx, streams, items)
}

// checkJobsEnded fails while a job is open, or a store has its sorted runs.
func (t *testbed) checkJobsEnded(ctx context.Context) error {
	status, err := t.admin.GetStatus(ctx)
	if err != nil {
		return err
	}
	for _, job := range status.Jobs {
		if job.IsOpen {
			return fmt.Errorf("an abandoned job is still open: %+v", job)
		}
	}
	paths, err := filepath.Glob(filepath.Join(t.cluster.DataDirectory, "store-*", "runs", "*"))
	if len(paths) > 0 {
		return fmt.Errorf("the runs of ended jobs remain: %v", paths)
	}
	return err
}

// checkNoOrphanFiles fails while the directory of store has a segment file, whole or partial, that no replica
// lists and that is not about to expire.
func (t *testbed) checkNoOrphanFiles(ctx context.Context, store *cluster.Process) error {
	if store.WasRemoved() {
		return nil
	}
	metrics, err := t.cluster.FetchMetrics(ctx, store)
	if err != nil {
		return err
	}
	listedCount, expiringCount := int(metrics["ordex_store_listed_segment_files"]), int(metrics["ordex_store_expiring_segment_files"])
	entries, err := os.ReadDir(filepath.Join(store.DataDirectory, "data", "segments"))
	if len(entries) > listedCount+expiringCount {
		return fmt.Errorf("%s has orphans among its %d segment files: %d are listed and %d expiring", store.Name, len(entries), listedCount, expiringCount)
	}
	return err
}
