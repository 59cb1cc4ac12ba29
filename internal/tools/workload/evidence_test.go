package workload

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWriteLogIsValidAfterACrashAtAnyByte(t *testing.T) {
	path := filepath.Join(t.TempDir(), "writes")
	log, err := createWriteLog(path)
	require.NoError(t, err)
	getState := func(createdAt int64) orderState {
		return orderState{orderVersion: orderVersion{id: 7, createdAt: createdAt}, exists: true}
	}
	require.NoError(t, log.recordAttempt(getState(100)))
	require.NoError(t, log.recordOutcome(getState(100)))
	acknowledged, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, log.recordAttempt(getState(200)))
	require.ErrorContains(t, readWriteLog(path, nil), "still running")
	require.NoError(t, log.close())
	content, err := os.ReadFile(path)
	require.NoError(t, err)

	for length := len(acknowledged); length <= len(content); length++ {
		require.NoError(t, os.WriteFile(path, content[:length], 0o600))
		orders := map[int64]loggedOrder{}
		require.NoError(t, readWriteLog(path, orders))
		wasSent := length == len(content)
		require.Equal(t, !wasSent, orders[7].isKnown())
		require.True(t, orders[7].allowsState(getState(100)))
		require.Equal(t, wasSent, orders[7].allowsState(getState(200)))
		require.False(t, orders[7].allowsState(getState(50)), "an unknown outcome cannot undo an acknowledged write")
		require.False(t, orders[7].allowsState(orderState{}))
	}
}

func TestVerifyAcceptsTheLogOfTheFirstRelease(t *testing.T) {
	path := filepath.Join(t.TempDir(), "writes")
	require.NoError(t, os.WriteFile(path, []byte("ordex write log 1\n7 true true 100 2\nend\n"), 0o600))
	orders := map[int64]loggedOrder{}
	require.NoError(t, readWriteLog(path, orders))
	require.True(t, orders[7].isKnown())
}

func TestStalePeerAndPartialWritesAreDetected(t *testing.T) {
	t.Parallel()
	dsns, stalePeer, logPath := loadPostgres(t), loadPostgres(t), filepath.Join(t.TempDir(), "writes")
	options := RunOptions{DSNs: dsns, PeerDSNs: stalePeer, Mix: "update", ConnectionCount: 2, Duration: time.Second, Seed: 1, WriteLogPath: logPath}
	result, err := Run(t.Context(), options)
	require.NoError(t, err)
	require.Regexp(t, "acknowledged write|known state", result.GetWrongAnswerError())

	options.PeerDSNs, options.Balance = dsns, true
	result, err = Run(t.Context(), options)
	require.NoError(t, err)
	require.NoError(t, result.GetWrongAnswerError())
	require.Positive(t, result.FreshnessCheckCount)

	_, err = VerifyWrites(t.Context(), dsns, []string{logPath})
	require.NoError(t, err)
	executeTestSQL(t, dsns[0], fmt.Sprint("DELETE FROM line_items WHERE line_number = 1 AND order_id <= ", testParameters.OrderCount))
	_, err = VerifyWrites(t.Context(), dsns, []string{logPath})
	require.ErrorIs(t, err, ErrWrongAnswer)
}

func TestRequestsLeaveASlowOrSilentGatewayAndReturn(t *testing.T) {
	var primary, alternate gateway
	answer := func(g *gateway, latency time.Duration) {
		for range 100 {
			g.recordRequest(0)
			g.recordReply(0, latency)
		}
	}
	answer(&primary, 11*time.Millisecond)
	answer(&alternate, 10*time.Millisecond)
	require.Equal(t, probeShare, getAlternateShare(&primary, &alternate, time.Second))
	answer(&primary, 30*time.Millisecond)
	require.Equal(t, 1-probeShare, getAlternateShare(&primary, &alternate, time.Second))
	answer(&primary, 10*time.Millisecond)
	require.Equal(t, probeShare, getAlternateShare(&primary, &alternate, time.Second))
	primary.recordRequest(time.Second)
	require.Equal(t, 1-probeShare, getAlternateShare(&primary, &alternate, 2*time.Second))
}
