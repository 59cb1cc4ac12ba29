package simulation

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/backup/continuous"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/base/wait"
)

var standbySeed = flag.Uint64("standby-seed", 1, "seed of the faults of the standby")

func (a *archiveTest) startStandby() *archiveTest {
	standby := startArchiveCluster(a.t, a.location, 3)
	standby.waitForReplay()
	return standby
}

// waitForReplay returns once a standby has all earlier commits of its primary.
func (a *archiveTest) waitForReplay() {
	time.Sleep(3 * time.Second)
	a.query(fmt.Sprintf("CALL ordex_follow('%s')", a.location))
}

func TestStandbyShowsWholeTransactionsUnderFaults(t *testing.T) {
	runArchiveTest(t, day, func(primary *archiveTest) {
		t := primary.t
		primary.query(`CREATE TABLE stock (id int PRIMARY KEY, sold int NOT NULL); INSERT INTO stock VALUES (1, 100)`)
		primary.query("ALTER TABLE stock ALTER sold SET (escrow = true)")
		standby := primary.startStandby()
		const checkout = "UPDATE stock SET sold = sold + 1 WHERE id = 1; INSERT INTO t (n) VALUES (7)"
		load, stopLoad := context.WithCancel(t.Context())
		defer stopLoad()
		var clients sync.WaitGroup
		for range 2 {
			clients.Go(func() {
				for range wait.Tick(load, 500*time.Millisecond) {
					_, _ = primary.send(checkout) // A schema change may abort it.
				}
			})
		}
		soldCounts := make([]int, len(standby.gateways))
		for index, gateway := range standby.gateways {
			clients.Go(func() {
				for range wait.Tick(load, 300*time.Millisecond) {
					if reply, err := sendQuery(gateway, "SELECT sold, (SELECT count(*) FROM t) FROM stock"); err == nil {
						assert.Equal(t, reply.rows[0][0], reply.rows[0][1])
						assert.GreaterOrEqual(t, reply.rows[0][0], soldCounts[index])
						soldCounts[index] = reply.rows[0][0]
					}
				}
			})
		}
		random := rand.New(rand.NewPCG(*standbySeed, 0))
		injector := &run{cluster: standby.cluster, tables: []string{"t"}, faultyNode: draw(random, standby.servers...)}
		for index, name := range slices.Sorted(maps.Keys(faults)) {
			primary.query(fmt.Sprintf("CREATE INDEX by_n%d ON t (n, id)", index+2))
			primary.query(fmt.Sprint("DROP INDEX IF EXISTS by_n", index))
			time.Sleep(drawDuration(random, time.Second))
			faults[name](injector, random, drawDuration(random, 4*time.Second))
		}
		stopLoad()
		clients.Wait()
		require.Greater(t, slices.Min(soldCounts), 100)
		standby.waitUntil(progress, standby.checkHealth)
		primary.query("CREATE ROLE clerk; GRANT SELECT, UPDATE ON stock TO clerk")
		standby.waitForReplay()
		require.Equal(t, primary.summarize("t"), standby.summarize("t"))
		require.Equal(t, primary.query("SELECT * FROM stock"), standby.query("SET ROLE clerk; SELECT * FROM stock"))
		for sql, expected := range map[string]string{"SET ROLE clerk; SELECT * FROM t": pgerrcode.InsufficientPrivilege, checkout: pgerrcode.ReadOnlySQLTransaction} {
			_, err := standby.send(sql)
			require.True(t, sqlerror.HasCode(err, expected), "%s: %v", sql, err)
		}
		require.NoError(t, standby.admin.Promote(t.Context(), false))
		standby.query(checkout)
		require.Equal(t, standby.query("SELECT count(*) FROM t"), standby.query("SELECT sold FROM stock"))
		injector.waitUntil(progress, injector.checkReplicasAndIndexes)
	})
}

func TestStandbyRepeatsAFailedJobBesideAnOpenSnapshot(t *testing.T) {
	runArchiveTest(t, day, func(primary *archiveTest) {
		t, standby := primary.t, primary.startStandby()
		report, err := openSession(standby.gateways[0], nil)
		require.NoError(t, err)
		defer report.close()
		before, err := report.send(simpleQuery, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM t")
		require.NoError(t, err)

		// Without its stores, the standby cannot read the new index before a file is missing.
		for _, store := range standby.stores {
			store.crash(0)
		}
		earlierPaths := primary.listFiles()
		primary.query("CREATE INDEX ON t (n DESC, id) WITH (split_count = 3, split_min = 0, split_max = 100)")
		expected := primary.insertRow()
		time.Sleep(5 * time.Second)
		path := slices.Max(slices.DeleteFunc(primary.listFiles(), func(path string) bool {
			return filepath.Ext(path) != ".seg" || slices.Contains(earlierPaths, path)
		}))
		require.NoError(t, os.Rename(path, path+".hidden"))
		for _, store := range standby.stores {
			store.restart()
		}
		standby.waitUntil(progress, func(ctx context.Context) error {
			status, err := standby.admin.GetStatus(ctx)
			if err == nil && !strings.Contains(fmt.Sprint(status.Warnings), "is missing") {
				err = fmt.Errorf("the warnings are %q; expected a missing file", status.Warnings)
			}
			return err
		})
		require.NoError(t, os.Rename(path+".hidden", path))

		standby.waitUntil(progress, func(context.Context) error {
			if actual := standby.summarize("t"); !assert.ObjectsAreEqual(expected.rows, actual) {
				return fmt.Errorf("the standby has %v; expected %v", actual, expected.rows)
			}
			return nil
		})
		after, err := report.send(simpleQuery, "SELECT count(*) FROM t; COMMIT")
		require.NoError(t, err)
		require.Equal(t, before.rows, after.rows)
		checker := &run{cluster: standby.cluster, tables: []string{"t"}}
		checker.waitUntil(progress, checker.checkReplicasAndIndexes)
	})
}

func TestRecoveryRepeatsNoSequenceValue(t *testing.T) {
	const nextValues = `SELECT nextval('t_id_seq'), nextval('idle'), -nextval('descending'), nextval('short')`
	for _, method := range []string{"restore", "promotion", "forced promotion"} {
		runArchiveTest(t, day, func(primary *archiveTest) {
			t := primary.t
			primary.query("CREATE SEQUENCE idle AS int; CREATE SEQUENCE descending INCREMENT -3; CREATE SEQUENCE short AS smallint")
			target := startArchiveCluster(t, primary.location, 1)
			time.Sleep(3 * time.Second)
			if method != "restore" {
				target.waitForReplay()
			}
			var lostValues row
			primary.runOutage(func() {
				primary.query("SELECT max(nextval('idle')) FROM generate_series(1, 200000)")
				lostValues = primary.query(nextValues + " FROM generate_series(1, 300)")[299]
				if method == "forced promotion" {
					require.ErrorContains(t, target.admin.Promote(t.Context(), false), "--force")
					require.NoError(t, target.admin.Promote(t.Context(), true))
				}
				for _, lost := range primary.nodes {
					lost.crash(0)
				}
			})
			switch method {
			case "restore":
				target.query(fmt.Sprintf("CALL ordex_restore('%s', '', '', '')", target.location))
			case "promotion":
				require.NoError(t, target.admin.Promote(t.Context(), false))
			}
			for index, value := range target.query(nextValues)[0] {
				require.Greater(t, value, lostValues[index], "sequence %d after a %s", index, method)
			}
			require.Equal(t, 101, target.insertRow().rows[0][0])
		})
	}
}

func TestTransactionFromBeforeAPromotionStaysReadOnly(t *testing.T) {
	runArchiveTest(t, day, func(primary *archiveTest) {
		t, standby := primary.t, primary.startStandby()
		var sessions []*shop
		for _, sql := range []string{"BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM t", "BEGIN"} {
			sessions = append(sessions, (&shop{cluster: standby.cluster, t: t}).connect(0))
			sessions[len(sessions)-1].execute("%s; SAVEPOINT start", sql)
		}
		expected := primary.insertRow()
		standby.waitForReplay()
		require.NoError(t, standby.admin.Promote(t.Context(), false))
		for _, client := range sessions {
			for _, sql := range []string{"ALTER TABLE t ALTER n TYPE numeric", "CREATE INDEX ON t (n)", "DELETE FROM t", "SELECT nextval('t_id_seq')"} {
				_, err := client.session.send(simpleQuery, "ROLLBACK TO start; "+sql)
				require.True(t, sqlerror.HasCode(err, pgerrcode.ReadOnlySQLTransaction), "%s: %v", sql, err)
			}
			client.execute("ROLLBACK; BEGIN; UPDATE t SET n = n; COMMIT")
		}
		require.Equal(t, expected.rows, standby.summarize("t"))
	})
}

// readStandbyLag returns the metric of location, or -1.
func readStandbyLag(t *testing.T, location string) float64 {
	families, err := prometheus.DefaultGatherer.Gather()
	require.NoError(t, err)
	for _, family := range families {
		for _, series := range family.Metric {
			if family.GetName() == "ordex_standby_lag_seconds" && series.Label[0].GetValue() == location {
				return series.Gauge.GetValue()
			}
		}
	}
	return -1
}

func TestStandbyExportsItsLagUntilThePromotion(t *testing.T) {
	runArchiveTest(t, day, func(primary *archiveTest) {
		t, standby := primary.t, primary.startStandby()
		time.Sleep(15 * time.Second)
		require.InDelta(t, 5, readStandbyLag(t, primary.location), 5)
		primary.stopArchiving()
		primary.query(primary.getStartSQL())
		time.Sleep(20 * time.Second)
		require.Greater(t, readStandbyLag(t, primary.location), 20.0)
		require.NoError(t, standby.admin.Promote(t.Context(), true))
		time.Sleep(3 * time.Second)
		require.Negative(t, readStandbyLag(t, primary.location))
	})
}

func TestPromotionWaitsForASlowStandby(t *testing.T) {
	runArchiveTest(t, day, func(primary *archiveTest) {
		t, standby := primary.t, primary.startStandby()
		for _, gateway := range standby.gateways {
			for _, store := range standby.stores {
				standby.network.HoldLink(Link{gateway.address, store.address}, 25*time.Second)
			}
		}
		primary.insertRow()
		time.Sleep(3 * time.Second)
		require.NoError(t, standby.admin.Promote(t.Context(), false))
		require.Equal(t, primary.summarize("t"), standby.summarize("t"))
	})
}

func TestPrimaryStopsArchivingForAnAnnouncedPromotion(t *testing.T) {
	runArchiveTest(t, day, func(primary *archiveTest) {
		t, standby := primary.t, primary.startStandby()
		expected := primary.insertRow()
		time.Sleep(2 * time.Second)
		archive, err := continuous.Open(t.Context(), primary.location)
		require.NoError(t, err)
		base, err := archive.FindNewestBase(t.Context())
		require.NoError(t, err)
		last, err := archive.AnnouncePromotion(t.Context(), &continuous.Standby{BaseProgress: base.Progress})
		require.NoError(t, err)
		time.Sleep(10 * time.Second)
		lastNumber, err := archive.FindLastLogNumber(t.Context())
		require.NoError(t, err)
		require.LessOrEqual(t, lastNumber, last.Progress.LogNumber+1)
		require.NoError(t, standby.admin.Promote(t.Context(), false))
		require.Equal(t, expected.rows, standby.summarize("t"))
	})
}

func TestSnapshotOfAStandbyReadsASequenceThatWasDroppedSince(t *testing.T) {
	runArchiveTest(t, day, func(primary *archiveTest) {
		primary.query("CREATE SEQUENCE tickets; SELECT setval('tickets', 7)")
		standby := primary.startStandby()
		reader := (&shop{cluster: standby.cluster, t: standby.t}).connect(0)
		const query = "SELECT last_value FROM tickets"
		reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")
		expected := reader.execute(query)
		primary.query("DROP SEQUENCE tickets")
		standby.waitForReplay()
		require.Equal(standby.t, expected, reader.execute(query))
		require.NoError(standby.t, standby.admin.Promote(standby.t.Context(), false))
		require.Equal(standby.t, expected, reader.execute(query))
	})
}

func TestPromotionThatMeetsDamageLeavesThePrimaryArchiving(t *testing.T) {
	runArchiveTest(t, day, func(primary *archiveTest) {
		t, standby := primary.t, primary.startStandby()
		standby.runWithoutGateways(func() {
			for range 4 {
				primary.insertRow()
				time.Sleep(time.Second)
			}
			logPaths := slices.DeleteFunc(primary.listFiles(), func(path string) bool { return !strings.Contains(path, "/continuous/log/") })
			require.NoError(t, os.Truncate(logPaths[len(logPaths)-2], 10))
			require.ErrorContains(t, standby.admin.Promote(t.Context(), false), "--force")
			// The follower learns of the promotion while it applies the intact files.
			for _, gateway := range standby.gateways {
				standby.network.SlowDown(gateway.address, 100*time.Millisecond)
			}
		})
		time.Sleep(20 * time.Second)
		status, err := primary.admin.GetStatus(t.Context())
		require.NoError(t, err)
		require.Empty(t, status.Slots[0].Problem)
	})
}
