package simulation

import (
	"fmt"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/backup/continuous"
)

const countRowsSQL = "SELECT count(*) FROM t"

func runLeaderChangeTest(t *testing.T, run func(a *archiveTest, leader *node)) {
	runInBubble(t, func(t *testing.T) {
		a := startArchiveCluster(t, t.TempDir(), 3, "--history-retention=1h")
		a.startArchiving(day)
		time.Sleep(3 * time.Second)
		status, err := a.admin.GetStatus(t.Context())
		require.NoError(t, err)
		run(a, a.metas[slices.IndexFunc(a.metas, func(member *node) bool { return member.address == status.MetaLeader })])
	})
}

// requireReadable requires that both a past read and a restore give each of states.
func (a *archiveTest) requireReadable(states ...tableState) {
	for _, state := range states {
		require.Equal(a.t, state.rows[0][0], a.query(formatReadTime(state.time) + countRowsSQL)[0][0], "at %v", state.time)
	}
	a.requireRestorable(states...)
}

func (a *archiveTest) parseNearestTimes(err error) (before, after time.Time) {
	require.Error(a.t, err)
	match := regexp.MustCompile(`nearest unambiguous times are (\S+Z) and (\S+Z)`).FindStringSubmatch(err.Error())
	require.NotNil(a.t, match, "%v", err)
	before, err = time.Parse(time.RFC3339, match[1])
	require.NoError(a.t, err)
	after, err = time.Parse(time.RFC3339, match[2])
	require.NoError(a.t, err)
	return before, after
}

func TestTimeOfACommitThatItsLeaderDidNotCompleteIsRefused(t *testing.T) {
	for _, downtime := range []time.Duration{0, 2 * time.Minute} {
		t.Run(downtime.String(), func(t *testing.T) {
			runLeaderChangeTest(t, func(a *archiveTest, leader *node) {
				before := a.insertRow()
				time.Sleep(100 * time.Millisecond)
				for _, member := range a.metas {
					a.network.HoldLink(Link{member.address, leader.address}, 300*time.Millisecond)
				}
				committed := make(chan error)
				go func() {
					_, err := a.send("INSERT INTO t (n) VALUES (7)")
					committed <- err
				}()
				time.Sleep(100 * time.Millisecond)
				uncertain := tableState{time: time.Now()}
				time.Sleep(50 * time.Millisecond)
				stopped := []*node{leader}
				if downtime > 0 {
					stopped = a.metas
				}
				for _, member := range stopped {
					member.crash(100)
				}
				time.Sleep(downtime)
				for _, member := range stopped {
					member.restart()
				}
				// After a long downtime the client does not learn the outcome.
				if err := <-committed; downtime == 0 {
					require.NoError(a.t, err)
				}
				a.waitUntil(progress, a.checkHealth)
				after := a.change("SELECT 1")
				require.Equal(a.t, before.rows[0][0]+1, after.rows[0][0])

				_, readError := a.send(formatReadTime(uncertain.time) + countRowsSQL)
				for _, err := range []error{readError, a.restore(uncertain)} {
					startTime, endTime := a.parseNearestTimes(err)
					a.requireReadable(tableState{startTime, before.rows}, tableState{endTime, after.rows})
				}
				// After a long downtime, a gap begins a minute after the commit.
				for offset := 59 * time.Second; offset < min(downtime, 62*time.Second); offset += 500 * time.Millisecond {
					inDowntime := tableState{time: uncertain.time.Add(offset)}
					_, err := a.send(formatReadTime(inDowntime.time) + countRowsSQL)
					require.ErrorContains(a.t, err, "is ambiguous")
					require.ErrorContains(a.t, a.restore(inDowntime), "nearest unambiguous times")
				}
				a.requireReadable(before, a.insertRow())
				a.requireListedTimesRestorable(2)
			})
		})
	}
}

// waitForGarbageCollection returns just after a commit of meta's collector, whose next one is 500 ms later.
func (a *archiveTest) waitForGarbageCollection() {
	readTimestamp := func() uint64 {
		status, err := a.admin.GetStatus(a.t.Context())
		require.NoError(a.t, err)
		return status.Timestamp
	}
	// The collector commits in each interval while a transaction has a record, which is for at least a second.
	a.query("INSERT INTO t (n) VALUES (7)")
	for timestamp := readTimestamp(); readTimestamp() == timestamp; {
		time.Sleep(5 * time.Millisecond)
	}
}

func TestFailoverAfterACommitRefusesNoTime(t *testing.T) {
	runLeaderChangeTest(t, func(a *archiveTest, leader *node) {
		// The times until the election would be ambiguous if the crash interrupted a commit of the collector, or a delayed entry with samples.
		a.network.SetDelays(Delays{Min: 100 * time.Microsecond, MeanJitter: 500 * time.Microsecond, OutlierFactor: 1})
		time.Sleep(time.Second)
		a.waitForGarbageCollection()
		before := a.insertRow()
		time.Sleep(50 * time.Millisecond)
		leader.crash(100)
		during := tableState{time.Now(), before.rows}
		after := a.insertRow()
		leader.restart()
		a.requireReadable(before, during, after)
		a.requireListedTimesRestorable(1)
	})
}

// The idle leader's last entry is up to a second old, so the successor's clock need not be behind that.
func TestSmallStepBetweenTwoLeadersShiftsNoRead(t *testing.T) {
	for _, restartsAll := range []bool{false, true} {
		t.Run(fmt.Sprint("restarts_all_", restartsAll), func(t *testing.T) {
			runHistoryTest(t, []string{"--history-retention=1h"}, func(s *shop) {
				for round := range 10 {
					time.Sleep(5*time.Second + time.Duration(round)*130*time.Millisecond)
					status, err := s.admin.GetStatus(s.t.Context())
					require.NoError(s.t, err)
					stopped := slices.DeleteFunc(slices.Clone(s.metas), func(member *node) bool { return !restartsAll && member.address != status.MetaLeader })
					readTime := time.Now().Add(time.Duration(s.clockOffset.Load()))
					for _, member := range stopped {
						member.crash(100)
					}
					s.clockOffset.Add(int64(-time.Duration(round+3) * 100 * time.Millisecond))
					for _, member := range stopped {
						member.restart()
					}
					s.execute("UPDATE accounts SET balance = balance + 1 WHERE id = 1")
					time.Sleep(2 * time.Second)
					if reply, err := s.connect(1).session.send(simpleQuery, formatReadTime(readTime)+readBalances); err != nil {
						require.ErrorContains(s.t, err, "is ambiguous")
					} else {
						require.Equal(s.t, []row{{round}, {0}, {0}}, reply.rows)
					}
				}
			})
		})
	}
}

// The next owner of the slot finds a log file whose last commit has lost its sample, and must take that file for the cluster's own.
func TestArchiveContinuesAfterACrashBetweenACommitAndItsSample(t *testing.T) {
	runLeaderChangeTest(t, func(a *archiveTest, _ *node) {
		a.network.SetDelays(Delays{Min: 100 * time.Microsecond, OutlierFactor: 1})
		time.Sleep(2 * time.Second)
		archive, err := continuous.Open(a.t.Context(), a.location)
		require.NoError(a.t, err)
		last, err := archive.ReadLastLog(a.t.Context())
		require.NoError(a.t, err)
		session, err := openSession(a.gateways[0], nil)
		require.NoError(a.t, err)
		defer session.close()
		intervalTime := time.UnixMicro(last.Interval.EndTime).Add(2 * time.Second)
		time.Sleep(time.Until(intervalTime) - 8*time.Millisecond)
		_, err = session.send(simpleQuery, "DELETE FROM t WHERE id = 1")
		require.NoError(a.t, err)
		time.Sleep(time.Until(intervalTime) + 2*time.Millisecond)
		for _, member := range a.metas {
			member.crash(100)
		}
		time.Sleep(2 * time.Second)
		last, err = archive.ReadLastLog(a.t.Context())
		require.NoError(a.t, err)
		require.Greater(a.t, last.Interval.Through, last.Interval.After, "the last file lacks the commit")
		for _, gateway := range a.gateways {
			gateway.crash(100)
		}
		for _, member := range slices.Concat(a.metas, a.gateways) {
			member.restart()
		}
		a.waitUntil(progress, a.checkHealth)
		a.requireRestorable(a.insertRow())
	})
}

// The first restart's leader waits for its predecessor's clock, and must log its own time before the second restart.
func TestStepAfterTwoRestartsOfMetaShiftsNoRead(t *testing.T) {
	runHistoryTest(t, []string{"--history-retention=1h"}, func(s *shop) {
		restartMeta := func(step time.Duration) {
			for _, member := range s.metas {
				member.crash(100)
			}
			s.clockOffset.Add(int64(-step))
			for _, member := range s.metas {
				member.restart()
			}
		}
		for round := range 5 {
			time.Sleep(10 * time.Second)
			restartMeta(0)
			s.waitUntil(progress, s.checkHealth)
			time.Sleep(time.Duration(round+1) * 50 * time.Millisecond)
			readTime := time.Now().Add(time.Duration(s.clockOffset.Load()))
			restartMeta(5 * time.Second)
			s.execute("UPDATE accounts SET balance = balance + 1 WHERE id = 1")
			time.Sleep(8 * time.Second)
			_, err := s.connect(1).session.send(simpleQuery, formatReadTime(readTime)+readBalances)
			require.ErrorContains(s.t, err, "is ambiguous", "round %d", round)
		}
	})
}
