package simulation

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/backup"
	"ordex.invalid/ordex.git/internal/api/backup/continuous"
	"ordex.invalid/ordex.git/internal/base/filesync"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	backuptool "ordex.invalid/ordex.git/internal/tools/backup"
)

const day = 24 * time.Hour

// archiveTest is a cluster with a continuous backup of the table t.
type archiveTest struct {
	*cluster
	t        *testing.T
	location string
}

// tableState is the content of t at a time.
type tableState struct {
	time time.Time
	rows []row
}

func startArchiveCluster(t *testing.T, location string, metaCount int, metaFlags ...string) *archiveTest {
	settings := clusterSettings{
		metaCount: metaCount, storeCount: 3, gatewayCount: 2, syncDelay: time.Millisecond, metaFlags: metaFlags,
		storeFlags: []string{"--memory-limit=1GiB", "--cache-size=8MiB", "--max-disk-size=200MiB", "--log-segment-size=128KiB"}, gatewayFlags: []string{"--hot-cache-mib=1"},
	}
	a := &archiveTest{startCluster(t, settings, rand.New(rand.NewPCG(1, 0))), t, location}
	// The first connections are older than the cluster version.
	a.admin.Close()
	a.admin = a.openAdmin()
	return a
}

func runArchiveTest(t *testing.T, retention time.Duration, run func(*archiveTest)) {
	runInBubble(t, func(t *testing.T) {
		a := startArchiveCluster(t, filepath.Join(t.TempDir(), "archive"), 1)
		a.startArchiving(retention)
		run(a)
	})
}

func (a *archiveTest) startArchiving(retention time.Duration) {
	require.NoError(a.t, backup.Initialize(a.t.Context(), a.location))
	a.change("CREATE TABLE t (id bigserial PRIMARY KEY, n int NOT NULL); INSERT INTO t (n) SELECT generate_series(1, 100)")
	a.query(fmt.Sprintf("CALL ordex_start_continuous_backup('%s', '%s')", a.location, retention))
}

func (a *archiveTest) send(sql string) (result, error) { return sendQuery(a.gateways[0], sql) }

func sendQuery(gateway *node, sql string) (result, error) {
	session, err := openSession(gateway, nil)
	if err != nil {
		return result{}, err
	}
	defer session.close()
	return session.send(simpleQuery, sql)
}

func (a *archiveTest) query(sql string) []row {
	reply, err := a.send(sql)
	require.NoError(a.t, err, sql)
	return reply.rows
}

func (a *archiveTest) summarize(table string) []row {
	return a.query(fmt.Sprintf("SELECT count(*), sum(id * n) FROM %[1]s; SELECT * FROM %[1]s ORDER BY n DESC, id LIMIT 20", table))
}

func (a *archiveTest) change(sql string) tableState {
	a.query(sql)
	return tableState{time.Now(), a.summarize("t")}
}

func (a *archiveTest) insertRow() tableState { return a.change("INSERT INTO t (n) VALUES (7)") }

func (a *archiveTest) restore(state tableState) error {
	_, err := a.send(fmt.Sprintf("CALL ordex_restore_at('%s', '%s', 't', 'copy')", a.location, continuous.FormatTime(state.time.UnixMicro())))
	if err == nil {
		if state.rows != nil {
			require.Equal(a.t, state.rows, a.summarize("copy"), "at %v", state.time)
		}
		rows := a.query("INSERT INTO copy (n) VALUES (0) RETURNING id; SELECT max(id) FROM copy; DROP TABLE copy")
		require.Equal(a.t, rows[0], rows[1], "the sequence is behind the rows")
	}
	return err
}

func (a *archiveTest) requireRestorable(states ...tableState) {
	for _, state := range states {
		require.NoError(a.t, a.restore(state))
	}
}

func (a *archiveTest) parseLastRestorableTime(err error) time.Time {
	require.Error(a.t, err)
	_, text, _ := strings.Cut(sqlerror.Convert(err).Message, "the last restorable time before it is ")
	lastTime, parseError := time.Parse(time.RFC3339, text)
	require.NoError(a.t, parseError, "%v", err)
	return lastTime
}

func (a *archiveTest) listRanges() []backuptool.TimeRange {
	listing, err := backuptool.List(a.t.Context(), a.location)
	require.NoError(a.t, err)
	return listing.Ranges
}

// requireRangeEndsRestorable restores the end of each listed range.
func (a *archiveTest) requireRangeEndsRestorable() {
	for _, period := range a.listRanges() {
		endTime, err := time.Parse(time.RFC3339, period.To)
		require.NoError(a.t, err)
		a.requireRestorable(tableState{time: endTime})
	}
}

func (a *archiveTest) listFiles() (paths []string) {
	require.NoError(a.t, filepath.WalkDir(filepath.Join(a.location, "continuous"), func(path string, entry fs.DirEntry, _ error) error {
		if !entry.IsDir() && entry.Name()[0] != '.' {
			paths = append(paths, path)
		}
		return nil
	}))
	return paths
}

// runOutage makes every access to the location fail during run.
func (a *archiveTest) runOutage(run func()) {
	synctest.Wait()
	require.NoError(a.t, errors.Join(os.Rename(a.location, a.location+".hidden"), os.WriteFile(a.location, nil, 0o600)))
	run()
	require.NoError(a.t, errors.Join(os.Remove(a.location), os.Rename(a.location+".hidden", a.location)))
	time.Sleep(15 * time.Second)
}

func TestArchiveRestoresEachStepOfAHistory(t *testing.T) {
	runArchiveTest(t, day, func(a *archiveTest) {
		var states []tableState
		for index, sql := range []string{
			"UPDATE t SET n = n + 1 WHERE id % 3 = 0",
			"CREATE INDEX ON t (n DESC, id)",
			"INSERT INTO t (n) SELECT generate_series(1, 5000)",
			"DELETE FROM t WHERE id > 150",
			"ALTER TABLE t ADD COLUMN extra int DEFAULT 5",
			"ALTER TABLE t ALTER COLUMN n TYPE numeric",
			"SELECT setval('t_id_seq', 900000); INSERT INTO t (n) VALUES (1000)",
			"ALTER SEQUENCE t_id_seq RESTART 2000000; INSERT INTO t (n) VALUES (1001), (1002)",
			"TRUNCATE t; INSERT INTO t (n) VALUES (3)",
			"DROP TABLE t; CREATE TABLE t (id bigserial PRIMARY KEY, n bigint UNIQUE) WITH (split_count = 4, split_min = 0, split_max = 100)",
			"INSERT INTO t (n) SELECT generate_series(1, 100)",
			"UPDATE t SET id = -id WHERE n < 50",
		} {
			states = append(states, a.change(sql))
			if index%4 == 1 {
				for _, gateway := range a.gateways {
					gateway.crash(0)
					gateway.restart()
				}
				a.waitUntil(progress, a.checkHealth)
				require.NoError(a.t, a.admin.Scatter(a.t.Context(), "t", nil))
			}
		}
		a.query("DROP TABLE t")
		states = append(states, a.change(fmt.Sprintf("CALL ordex_restore_at('%s', '%s', '', '')", a.location, continuous.FormatTime(states[4].time.UnixMicro()))))
		require.Equal(a.t, states[4].rows, states[len(states)-1].rows)
		a.requireRestorable(append(states, a.insertRow())...)
	})
}

func TestArchiveHasNoGapAfterAnOutage(t *testing.T) {
	runArchiveTest(t, day, func(a *archiveTest) {
		var states []tableState
		a.runOutage(func() {
			// The index and the counter are dropped long before the archiver reads their commits.
			states = append(states, a.change("CREATE INDEX by_n ON t (n DESC, id)"), a.insertRow(), a.change("DROP INDEX by_n; ALTER SEQUENCE t_id_seq RESTART 5000"))
			for range 15 {
				time.Sleep(20 * time.Second)
				states = append(states, a.insertRow())
			}
			status, err := a.admin.GetStatus(a.t.Context())
			require.NoError(a.t, err)
			require.Contains(a.t, fmt.Sprint(status.Warnings), a.location)
		})
		require.Len(a.t, a.listRanges(), 1)
		a.requireRestorable(states...)
	})
}

func TestErasureEndsTheChainOfALaggingArchive(t *testing.T) {
	runArchiveTest(t, day, func(a *archiveTest) {
		const secret = "Zq8xK3vW9mJ2"
		hasSecret := func(server *node) bool { return isStored(server.disk.copyFiles(100), server.directory, secret) }
		a.query("CREATE TABLE notes (content text); INSERT INTO notes VALUES ('" + secret + "')")
		before := a.change("DELETE FROM notes")
		require.True(a.t, slices.ContainsFunc(a.servers, hasSecret))
		require.NoError(a.t, a.admin.Erase(a.t.Context(), nil))
		require.False(a.t, slices.ContainsFunc(a.servers, hasSecret))
		var lost tableState
		a.runOutage(func() {
			lost = a.insertRow()
			require.NoError(a.t, a.admin.Erase(a.t.Context(), nil))
		})
		ranges := a.listRanges()
		require.Len(a.t, ranges, 2)
		require.ErrorContains(a.t, a.restore(lost), "the last restorable time before it is "+ranges[0].To)
		a.requireRestorable(before, a.insertRow())
	})
}

func TestRetentionIgnoresJumpsOfTheClock(t *testing.T) {
	const retention = 40 * time.Second
	runArchiveTest(t, retention, func(a *archiveTest) {
		states, paths := []tableState{a.insertRow()}, a.listFiles()
		// Each jump lasts long enough to date a base backup.
		for _, jump := range []time.Duration{3650 * day, -3650 * day, -time.Hour} {
			a.clockOffset.Store(int64(jump))
			a.insertRow()
			time.Sleep(retention * 6 / 10)
			a.clockOffset.Store(0)
			time.Sleep(2 * time.Second)
			states = append(states, a.insertRow())
			a.requireRestorable(states[len(states)-2:]...)
			if jump > 0 {
				require.Subset(a.t, a.listFiles(), paths)
			}
		}
		require.ErrorContains(a.t, a.restore(states[0]), "restorable time")
		logPaths := slices.DeleteFunc(a.listFiles(), func(path string) bool { return !strings.Contains(path, "/continuous/log/") })
		require.Less(a.t, len(logPaths), int(2*retention/time.Second))
		require.NoFileExists(a.t, paths[0])
	})
}

func TestTimeBeforeTheCorrectionOfAClockIsRefused(t *testing.T) {
	const retention = 20 * time.Second
	runArchiveTest(t, retention, func(a *archiveTest) {
		expired := a.insertRow()
		a.clockOffset.Store(int64(-time.Hour))
		time.Sleep(2 * retention)
		last := a.insertRow()
		a.clockOffset.Store(0)
		time.Sleep(2 * time.Second)
		last.time = a.parseLastRestorableTime(a.restore(expired))
		a.requireRestorable(last, a.insertRow())
	})
}

func TestIdleTimeDuringAnOutageIsRestorable(t *testing.T) {
	runArchiveTest(t, day, func(a *archiveTest) {
		var idle tableState
		a.runOutage(func() {
			time.Sleep(2 * time.Minute)
			idle = a.change("SELECT 1")
		})
		a.requireRestorable(idle)
	})
}

func TestRestoreWaitsForALaggingArchiver(t *testing.T) {
	runArchiveTest(t, day, func(a *archiveTest) {
		for _, gateway := range a.gateways {
			gateway.crash(0)
		}
		time.Sleep(20 * time.Second)
		for _, gateway := range a.gateways {
			gateway.restart()
		}
		a.waitUntil(progress, a.checkHealth)
		a.requireRestorable(a.insertRow())
		time.AfterFunc(100*time.Millisecond, func() { a.metas[0].crash(0) })
		require.ErrorContains(a.t, a.restore(tableState{time: time.Now().Add(time.Second)}), "the meta service is unavailable")
	})
}

func TestDamagedArchiveNamesItsLastRestorableTime(t *testing.T) {
	runArchiveTest(t, day, func(a *archiveTest) {
		var last tableState
		for _, sql := range []string{"CREATE INDEX ON t (n)", "ALTER TABLE t ADD note text; UPDATE t SET note = (SELECT string_agg(md5(id || '-' || i), '') FROM generate_series(1, 30) i)", "DELETE FROM t WHERE n > 9"} {
			time.Sleep(time.Second)
			last = a.change(sql)
		}
		a.query(fmt.Sprintf("CALL ordex_stop_continuous_backup('%s')", a.location))
		last.time, _ = time.Parse(time.RFC3339, a.listRanges()[0].To)
		for _, path := range a.listFiles() {
			content, err := os.ReadFile(path)
			require.NoError(a.t, err)
			altered := bytes.Clone(content)
			altered[len(altered)/2] ^= 1
			for _, damaged := range [][]byte{altered, content[:len(content)/2], nil} {
				require.NoError(a.t, os.Remove(path))
				if damaged != nil {
					require.NoError(a.t, os.WriteFile(path, damaged, 0o600))
				}
				a.requireRangeEndsRestorable()
				switch err := a.restore(last); {
				case filepath.Base(path) == "head" || filepath.Base(path) == "owner" || strings.HasSuffix(path, "log/0000000000/0000000001"): // The base backup follows this log file.
					require.NoError(a.t, err)
				case strings.Contains(path, "/bases/"):
					require.ErrorContains(a.t, err, "no restorable time", path)
				default:
					require.True(a.t, continuous.IsDamage(err), "%s: %v", path, err)
					a.requireRestorable(tableState{time: a.parseLastRestorableTime(err)})
				}
			}
			require.NoError(a.t, os.WriteFile(path, content, 0o600))
		}
	})
}

func TestLatestRestoreDoesNotFallBackToAnEarlierChain(t *testing.T) {
	runArchiveTest(t, day, func(a *archiveTest) {
		earlier := a.change(fmt.Sprintf("CALL ordex_stop_continuous_backup('%s')", a.location))
		a.query(fmt.Sprintf("CALL ordex_start_continuous_backup('%s', '1h')", a.location))
		a.requireRestorable(a.insertRow())
		require.NoError(a.t, os.Remove(filepath.Join(a.location, "continuous/bases/0000000002/base")))
		_, err := a.send(fmt.Sprintf("CALL ordex_restore('%s', '', 't', 'copy')", a.location))
		earlier.time = a.parseLastRestorableTime(err)
		a.requireRestorable(earlier)
	})
}

func TestUnreadChangesDoNotFillADisk(t *testing.T) {
	runArchiveTest(t, day, func(a *archiveTest) {
		a.runOutage(func() {
			a.query("CREATE TABLE notes (content text)")
			content, random := make([]byte, 256<<10), rand.NewChaCha8([32]byte{})
			for range 100 {
				_, _ = random.Read(content)
				a.query(fmt.Sprintf("INSERT INTO notes VALUES ('%x')", content))
			}
			time.Sleep(30 * time.Second)
			status, err := a.admin.GetStatus(a.t.Context())
			require.NoError(a.t, err)
			require.Contains(a.t, status.Slots[0].Problem, "too large for the disk")
		})
		require.Len(a.t, a.listRanges(), 2)
		a.requireRestorable(a.insertRow())
	})
}

// isStored reports whether a file in or below path has text.
func isStored(files vfs.FS, path, text string) bool {
	if names, err := files.List(path); err == nil {
		return slices.ContainsFunc(names, func(name string) bool { return isStored(files, files.PathJoin(path, name), text) })
	}
	content, _ := filesync.ReadFile(files, path)
	return bytes.Contains(content, []byte(text))
}
