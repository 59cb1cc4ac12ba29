package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

const readBalances = "SELECT balance FROM accounts ORDER BY id"

// runHistoryTest runs a test on a cluster with three accounts whose balances are 0.
func runHistoryTest(t *testing.T, metaFlags []string, run func(*shop)) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, clusterSettings{
			metaCount: 3, storeCount: 3, gatewayCount: 2, syncDelay: time.Millisecond,
			metaFlags:    append(metaFlags, "--log-segment-size=128KiB"),
			storeFlags:   []string{"--memory-limit=1GiB", "--cache-size=8MiB", "--log-segment-size=128KiB"},
			gatewayFlags: []string{"--hot-cache-mib=1", "--disable-hot-cache"},
		}, rand.New(rand.NewPCG(1, 0)))
		// The first connections are older than the cluster version.
		c.admin.Close()
		c.admin = c.openAdmin()
		s := (&shop{cluster: c, t: t}).connect(0)
		s.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 0), (2, 0), (3, 0)")
		run(s)
	})
}

// connect returns another session on the cluster of s.
func (s *shop) connect(gatewayIndex int) *shop {
	session, err := openSession(s.gateways[gatewayIndex], nil)
	require.NoError(s.t, err)
	s.t.Cleanup(session.close)
	return &shop{s.cluster, s.t, session}
}

// connectAtCurrentTime returns a session whose ordex.read_time is now.
func (s *shop) connectAtCurrentTime() *shop {
	reader := s.connect(1)
	reader.execute("SET ordex.read_time = 'now'")
	time.Sleep(time.Millisecond)
	return reader
}

func (s *shop) requireBalances(expected ...int) {
	require.Equal(s.t, expected, slices.Concat(s.execute(readBalances)...))
}

func (s *shop) requireSnapshotTooOld() {
	_, err := s.session.send(simpleQuery, readBalances)
	require.True(s.t, sqlerror.HasCode(err, pgerrcode.SnapshotTooOld), "error: %v", err)
}

func (s *shop) incrementEverySecond(count int) {
	for range count {
		s.execute("UPDATE accounts SET balance = balance + 1 WHERE id = 1")
		time.Sleep(950 * time.Millisecond)
	}
}

func (s *shop) waitUntilRecordsAreForgotten() {
	s.waitUntil(progress, func(ctx context.Context) error {
		status, err := s.admin.GetStatus(ctx)
		if err == nil && status.TransactionRecordCount > 0 {
			return fmt.Errorf("meta has %d transaction records, expected 0", status.TransactionRecordCount)
		}
		return err
	})
}

func TestLongTransactionsRetainNoRecords(t *testing.T) {
	runHistoryTest(t, nil, func(s *shop) {
		reader, writer := s.connect(1), s.connect(1)
		reader.execute("BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT balance FROM accounts WHERE id = 2")
		// The scans turn the deferred writes into intents.
		s.execute("BEGIN; UPDATE accounts SET balance = 9 WHERE id = 3; " + readBalances + "; ROLLBACK")
		writer.execute("BEGIN; UPDATE accounts SET balance = 3 WHERE id = 3; " + readBalances)
		s.incrementEverySecond(1)
		auditor := s.connect(0)
		auditor.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SET LOCAL statement_timeout = '4s'; SELECT 1")
		s.incrementEverySecond(4)
		s.waitUntilRecordsAreForgotten()
		// Each replica answers in turn.
		for index := range s.stores {
			for _, other := range slices.Delete(slices.Clone(s.stores), index, index+1) {
				s.network.HoldLink(Link{s.gateways[0].address, other.address}, 5*time.Second)
			}
			auditor.requireBalances(1, 0, 0)
			time.Sleep(10 * time.Second)
		}
		s.incrementEverySecond(1)
		s.waitUntilRecordsAreForgotten()
		reader.execute("UPDATE accounts SET balance = 2 WHERE id = 2; COMMIT")
		writer.execute("COMMIT")
		s.waitUntilRecordsAreForgotten()
		auditor.requireBalances(1, 0, 0)
		s.requireBalances(6, 2, 3)
	})
}

func TestLaggingReplicaDoesNotHideAForgottenCommit(t *testing.T) {
	runHistoryTest(t, []string{"--history-retention=1h"}, func(s *shop) {
		const partitionDuration = time.Minute
		separate := func(inside *node, outside ...*node) {
			for _, other := range outside {
				s.network.HoldLink(Link{inside.address, other.address}, partitionDuration)
				s.network.HoldLink(Link{other.address, inside.address}, partitionDuration)
			}
		}
		reader := s.connect(1)
		reader.requireBalances(0, 0, 0)
		s.execute("BEGIN; UPDATE accounts SET balance = 1; " + readBalances)
		time.Sleep(time.Second)
		separate(s.stores[0], s.stores[1], s.stores[2], s.gateways[0])
		s.execute("COMMIT")
		reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
		// The reader's required position stays at the prepare, and it reaches only the replica that has the intent.
		separate(s.gateways[1], slices.Concat(s.metas, s.stores[1:])...)
		s.waitUntilRecordsAreForgotten()
		reader.execute("SAVEPOINT before_read")
		s.waitUntil(progress, func(context.Context) error {
			reply, err := reader.session.send(simpleQuery, "ROLLBACK TO before_read; "+readBalances)
			if err == nil {
				require.Equal(s.t, []row{{1}, {1}, {1}}, reply.rows)
			}
			return err
		})
	})
}

func TestHistoryOutlastsElectionsAndJumpsOfTheClock(t *testing.T) {
	runHistoryTest(t, []string{"--history-retention=1m", "--gc-delay=4s"}, func(s *shop) {
		reader, pinning := s.connectAtCurrentTime(), (*shop)(nil)
		// No leadership lasts as long as the retention.
		for round, jump := range []time.Duration{0, 3650 * day, -3650 * day, 0, 0, 0, 0} {
			s.clockOffset.Store(int64(jump))
			s.incrementEverySecond(15)
			if round == 0 {
				pinning = s.connectAtCurrentTime()
				pinning.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
				s.incrementEverySecond(1)
			}
			if round <= 2 {
				reader.requireBalances(0, 0, 0)
			}
			for _, member := range s.metas {
				member.crash(100)
				member.restart()
			}
		}
		s.incrementEverySecond(10)
		reader.requireSnapshotTooOld()
		pinning.requireBalances(15, 0, 0)
	})
}

func TestErasureEndsReadsOfThePast(t *testing.T) {
	runHistoryTest(t, []string{"--history-retention=24h"}, func(s *shop) {
		const secret = "Zq8xK3vW9mJ2"
		s.execute("CREATE TABLE notes (content text); INSERT INTO notes VALUES ('" + secret + "')")
		idle, pinning := s.connectAtCurrentTime(), s.connectAtCurrentTime()
		s.execute("DELETE FROM notes; UPDATE accounts SET balance = 1")
		time.Sleep(20 * time.Second)
		idle.requireBalances(0, 0, 0)
		pinning.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; " + readBalances)
		ctx, cancel := context.WithTimeout(s.t.Context(), 2*time.Minute)
		defer cancel()
		require.NoError(s.t, s.admin.Erase(ctx, nil))
		require.False(s.t, slices.ContainsFunc(s.servers, func(server *node) bool { return isStored(server.disk.copyFiles(100), server.directory, secret) }))
		idle.requireSnapshotTooOld()
		pinning.requireSnapshotTooOld()
		s.connectAtCurrentTime().requireBalances(1, 1, 1)
	})
}

func TestReadTimeIsRefusedInAClockJumpButNotInAnIdlePeriod(t *testing.T) {
	runHistoryTest(t, []string{"--history-retention=1h"}, func(s *shop) {
		// Until clockOffset is set, meta's clock is a day behind.
		correctTime := time.Now().Add(day)
		time.Sleep(15 * time.Second)
		firstReader, secondReader := s.connectAtCurrentTime(), s.connectAtCurrentTime()
		time.Sleep(70 * time.Second)
		firstReader.requireBalances(0, 0, 0)
		s.incrementEverySecond(2)
		s.clockOffset.Store(int64(day))
		s.incrementEverySecond(2)
		secondReader.requireBalances(0, 0, 0)
		s.execute("SET ordex.read_time = '%s'", time.Now().Add(day-time.Millisecond).Format(time.RFC3339Nano))
		s.requireBalances(4, 0, 0)
		s.execute("SET ordex.read_time = '%s'", correctTime.Format(time.RFC3339Nano))
		s.requireSnapshotTooOld()
	})
}

func TestErasureKeepsTheSnapshotOfAnOpenExporter(t *testing.T) {
	runHistoryTest(t, nil, func(s *shop) {
		exporter, name := s.connect(1), ""
		exporter.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT set_config('test.name', pg_export_snapshot(), false)")
		// The rows of a simulated session have only integers.
		for _, code := range exporter.execute("SELECT ascii(substr(current_setting('test.name'), i, 1)) FROM generate_series(1, length(current_setting('test.name'))) i") {
			name += string(rune(code[0]))
		}
		s.execute("UPDATE accounts SET balance = 1; CREATE TABLE later (id int)")
		erasureErrors := make(chan error, 1)
		go func() { erasureErrors <- s.admin.Erase(s.t.Context(), nil) }()
		time.Sleep(20 * time.Second)
		s.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '%s'", name)
		s.requireBalances(0, 0, 0)
		s.execute("COMMIT")
		exporter.execute("COMMIT")
		require.NoError(s.t, <-erasureErrors)
	})
}
