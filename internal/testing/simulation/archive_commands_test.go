package simulation

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/backup/continuous"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	backuptool "ordex.invalid/ordex.git/internal/tools/backup"
)

func (a *archiveTest) getStartSQL() string {
	return fmt.Sprintf("CALL ordex_start_continuous_backup('%s', '24h')", a.location)
}

func (a *archiveTest) stopArchiving() {
	a.query(fmt.Sprintf("CALL ordex_stop_continuous_backup('%s')", a.location))
}

func (a *archiveTest) requireStartRefused() {
	_, err := a.send(a.getStartSQL())
	require.True(a.t, sqlerror.HasCode(err, pgerrcode.ObjectInUse), "error: %v", err)
}

func (a *archiveTest) requireLatestState(expected tableState) {
	a.query(fmt.Sprintf("CALL ordex_restore('%s', '', 't', 'copy')", a.location))
	require.Equal(a.t, expected.rows, a.summarize("copy"))
	a.query("DROP TABLE copy")
}

// blockBase makes the base backup with number fail until unblock is called.
func (a *archiveTest) blockBase(number uint64) (unblock func()) {
	path := filepath.Join(a.location, "continuous", continuous.GetBaseDirectory(number), "files")
	require.NoError(a.t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, nil, 0o600)))
	return func() { assert.NoError(a.t, os.Remove(path)) }
}

// runWithoutGateways silences the archiver during run.
func (a *archiveTest) runWithoutGateways(run func()) {
	for _, gateway := range a.gateways {
		gateway.crash(0)
	}
	run()
	for _, gateway := range a.gateways {
		gateway.restart()
	}
	a.waitUntil(progress, a.checkHealth)
}

func TestOverlappingStartsShareOneContinuousBackup(t *testing.T) {
	runArchiveTest(t, day, func(a *archiveTest) {
		a.stopArchiving()
		var commands sync.WaitGroup
		for _, gateway := range a.gateways {
			commands.Go(func() {
				_, err := sendQuery(gateway, a.getStartSQL())
				assert.NoError(a.t, err)
			})
			time.Sleep(400 * time.Millisecond)
		}
		commands.Wait()
		a.requireRestorable(a.insertRow())
	})
}

func TestCommandsWaitForTheBaseBackupAfterAGap(t *testing.T) {
	for name, finish := range map[string]func(*archiveTest){"stop": (*archiveTest).stopArchiving, "restore": func(*archiveTest) {}} {
		t.Run(name, func(t *testing.T) {
			runArchiveTest(t, day, func(a *archiveTest) {
				unblock := a.blockBase(2)
				a.runOutage(func() {
					a.insertRow()
					require.NoError(a.t, a.admin.Erase(a.t.Context(), nil))
				})
				expected := a.insertRow()
				// A new archiver has no backoff from the failed attempts.
				a.runWithoutGateways(func() {})
				time.AfterFunc(7*time.Second, unblock)
				finish(a)
				a.requireLatestState(expected)
			})
		})
	}
}

func TestFailedStartHidesNoEarlierState(t *testing.T) {
	runArchiveTest(t, day, func(a *archiveTest) {
		expected := a.insertRow()
		a.stopArchiving()
		a.blockBase(2)
		for range 2 {
			later := a.insertRow()
			_, err := a.send(a.getStartSQL())
			require.ErrorContains(a.t, err, "base backup")
			a.requireLatestState(expected)
			a.query(fmt.Sprintf("CALL ordex_backup('%s')", a.location))
			expected = later
		}
	})
}

func TestFailedStartExpiresNothing(t *testing.T) {
	runArchiveTest(t, day, func(a *archiveTest) {
		oldest := a.insertRow()
		a.stopArchiving()
		a.query(a.getStartSQL())
		a.stopArchiving()
		a.blockBase(3)
		_, err := a.send(fmt.Sprintf("CALL ordex_start_continuous_backup('%s', '1s')", a.location))
		require.ErrorContains(a.t, err, "base backup")
		a.requireRestorable(oldest)
	})
}

func TestLatestRestoreComparesTimestampsOfBackupAndArchive(t *testing.T) {
	runArchiveTest(t, day, func(a *archiveTest) {
		backupSQL := fmt.Sprintf("CALL ordex_backup('%s')", a.location)
		a.query(backupSQL)
		require.NoError(a.t, os.WriteFile(filepath.Join(a.location, "manifests", "README.txt"), nil, 0o600))
		listing, err := backuptool.List(a.t.Context(), a.location)
		require.NoError(a.t, err)
		require.Len(a.t, listing.BackupNames, 1)
		a.clockOffset.Store(int64(-time.Hour))
		expected := a.insertRow()
		a.stopArchiving()
		a.requireLatestState(expected)
		expected = a.insertRow()
		a.query(backupSQL)
		a.requireLatestState(expected)
	})
}

func TestFirstListedTimeHasAllAcknowledgedCommits(t *testing.T) {
	runArchiveTest(t, day, func(a *archiveTest) {
		a.stopArchiving()
		// The writers commit between two calls of the archiver.
		for _, gateway := range a.gateways {
			a.network.SlowDown(gateway.address, 30*time.Millisecond)
		}
		var writers sync.WaitGroup
		var acknowledgments sync.Map
		var isStarted atomic.Bool
		for index := range 64 {
			writers.Go(func() {
				time.Sleep(3*time.Second + time.Duration(index)*7*time.Millisecond)
				for !isStarted.Load() {
					if reply, err := sendQuery(a.gateways[1], "INSERT INTO t (n) VALUES (7) RETURNING id"); assert.NoError(a.t, err) {
						acknowledgments.Store(reply.rows[0][0], time.Now())
					}
				}
			})
		}
		_, err := a.send(a.getStartSQL())
		isStarted.Store(true)
		writers.Wait()
		require.NoError(a.t, err)
		firstTime := a.listRanges()[1].From
		a.query(fmt.Sprintf("CALL ordex_restore_at('%s', '%s', 't', 'copy')", a.location, firstTime))
		for _, missing := range a.query("SELECT id FROM t EXCEPT SELECT id FROM copy") {
			acknowledgmentTime, _ := acknowledgments.Load(missing[0])
			require.GreaterOrEqual(a.t, continuous.FormatTime(acknowledgmentTime.(time.Time).UnixMicro()), firstTime)
		}
	})
}

func TestOnlyASuccessorTakesTheArchiveOfASilentCluster(t *testing.T) {
	runArchiveTest(t, day, func(first *archiveTest) {
		second := startArchiveCluster(first.t, first.location, 1)
		restoreSQL := fmt.Sprintf("CALL ordex_restore('%s', '', '', '')", first.location)
		first.runWithoutGateways(second.requireStartRefused)
		// A copy is no successor once the owner has written again.
		second.query(restoreSQL)
		first.requireLatestState(first.insertRow())
		first.runWithoutGateways(second.requireStartRefused)
		first.requireLatestState(first.insertRow())

		first.runWithoutGateways(func() {
			second.query("DROP TABLE t")
			second.query(restoreSQL)
			second.query(second.getStartSQL())
		})
		second.stopArchiving()
		first.stopArchiving()
		first.requireStartRefused()
		third := startArchiveCluster(first.t, first.location, 1)
		third.query(third.getStartSQL())
	})
}

func TestFormerPrimaryCannotArchiveAgain(t *testing.T) {
	runArchiveTest(t, day, func(primary *archiveTest) {
		standby := primary.startStandby()
		require.NoError(standby.t, standby.admin.Promote(standby.t.Context(), false))
		primary.stopArchiving()
		primary.requireStartRefused()
		standby.query(standby.getStartSQL())
		standby.requireLatestState(standby.insertRow())
	})
}

func TestStartDoesNotConfirmALogWithAMissingFile(t *testing.T) {
	runArchiveTest(t, day, func(a *archiveTest) {
		time.Sleep(5 * time.Second)
		require.NoError(a.t, os.Remove(filepath.Join(a.location, "continuous/log/0000000000/0000000004")))
		_, err := a.send(a.getStartSQL())
		require.ErrorContains(a.t, err, "0000000004 is missing")
	})
}

// alterFiles changes one bit of each file that pattern matches.
func (a *archiveTest) alterFiles(pattern string) {
	paths, _ := filepath.Glob(filepath.Join(a.location, pattern))
	require.NotEmpty(a.t, paths, pattern)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(a.t, err)
		content[len(content)/2] ^= 1
		require.NoError(a.t, os.WriteFile(path, content, 0o600))
	}
}

func TestStopTakesANewBaseIfAFileIsDamaged(t *testing.T) {
	for _, pattern := range []string{"bases/*/files/*/*", "log/*/*04", "data/*/*/files/*/*"} {
		runArchiveTest(t, day, func(a *archiveTest) {
			expected := a.change("CREATE INDEX ON t (n)")
			time.Sleep(5 * time.Second)
			a.alterFiles("continuous/" + pattern)
			a.stopArchiving()
			a.requireLatestState(expected)
			a.requireRangeEndsRestorable()
		})
	}
}

func TestArchiverReplacesADamagedBase(t *testing.T) {
	runArchiveTest(t, day, func(a *archiveTest) {
		for number := range 2 {
			expected := a.insertRow()
			a.alterFiles(fmt.Sprintf("continuous/bases/*%d/files/*/*", number+1))
			a.requireRangeEndsRestorable()
			time.Sleep(70 * time.Second)
			a.requireLatestState(expected)
		}
	})
}

func TestListOmitsDamagedBackups(t *testing.T) {
	runArchiveTest(t, 20*time.Second, func(a *archiveTest) {
		a.query(fmt.Sprintf("CALL ordex_backup('%s')", a.location))
		time.Sleep(13 * time.Second)
		a.stopArchiving()
		a.alterFiles("files/*/*")
		a.alterFiles("continuous/bases/*2/files/*/*")
		listing, err := backuptool.List(a.t.Context(), a.location)
		require.NoError(a.t, err)
		require.Empty(a.t, listing.BackupNames)
		require.Len(a.t, listing.Warnings, 2)
		require.Len(a.t, listing.Ranges, 1)
		a.requireRangeEndsRestorable()
	})
}

func TestLogFileOfADiscardedHistoryIsNotAdopted(t *testing.T) {
	runArchiveTest(t, day, func(a *archiveTest) {
		waitForLogFile := func() {
			for fileCount := len(a.listFiles()); len(a.listFiles()) == fileCount; {
				time.Sleep(10 * time.Millisecond)
			}
			// The slot stores the file's number.
			time.Sleep(100 * time.Millisecond)
		}
		waitForLogFile()
		copies := map[*node]*vfs.MemFS{}
		for _, server := range a.servers {
			copies[server] = server.disk.copyFiles(allData)
		}
		a.insertRow()
		waitForLogFile()
		for _, stopped := range a.nodes {
			stopped.crash(0)
		}
		for server, files := range copies {
			server.disk.replaceFiles(files)
		}
		for _, stopped := range a.nodes {
			stopped.restart()
		}
		a.admin.Close()
		a.admin = a.openAdmin()
		a.waitUntil(progress, a.checkHealth)
		expected := a.change("UPDATE t SET n = n + 1")
		_, err := a.send(a.getStartSQL())
		require.ErrorContains(a.t, err, "has commits that the cluster lacks")
		a.stopArchiving()
		a.query(a.getStartSQL())
		a.requireLatestState(expected)
	})
}

func TestLatestRestoreWithoutABaseNamesTheOrdinaryBackup(t *testing.T) {
	runArchiveTest(t, day, func(a *archiveTest) {
		a.query(fmt.Sprintf("CALL ordex_backup('%s')", a.location))
		time.Sleep(2 * time.Second)
		a.insertRow()
		a.stopArchiving()
		require.NoError(a.t, os.Remove(filepath.Join(a.location, "continuous/bases/0000000001/base")))
		_, err := a.send(fmt.Sprintf("CALL ordex_restore('%s', '', 't', 'copy')", a.location))
		require.Contains(a.t, sqlerror.Convert(err).Hint, "--backup 000001-")
	})
}

func TestArchiveThatCannotBeWrittenExpires(t *testing.T) {
	runArchiveTest(t, 10*time.Second, func(a *archiveTest) {
		listBases := func() []string {
			paths, err := filepath.Glob(filepath.Join(a.location, "continuous/bases/*/base"))
			require.NoError(a.t, err)
			return paths
		}
		time.Sleep(13 * time.Second)
		a.query(fmt.Sprintf("CALL ordex_start_continuous_backup('%s', '24h')", a.location))
		// A file in place of this directory fails every log file with a part.
		dataPath := filepath.Join(a.location, "continuous/data")
		require.NoError(a.t, os.RemoveAll(dataPath))
		require.NoError(a.t, os.WriteFile(dataPath, nil, 0o600))
		a.query("CREATE TABLE digests AS SELECT md5(n::text) FROM generate_series(1, 5000) n")
		time.Sleep(5 * time.Second)
		oldestBase := listBases()[0]
		_, _ = a.send(fmt.Sprintf("CALL ordex_start_continuous_backup('%s', '1s')", a.location)) // It reports the problem.
		time.Sleep(30 * time.Second)
		require.NotContains(a.t, listBases(), oldestBase)
		require.NotEmpty(a.t, listBases())
	})
}
