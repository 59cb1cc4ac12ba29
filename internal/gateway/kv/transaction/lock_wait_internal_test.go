package transaction

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"ordex.invalid/ordex.git/internal/api/storepb"
)

func TestLargeStatementRestartsThreeTimesForOneHolder(t *testing.T) {
	countRestarts := func(keyCount, holderCount int) (restartCount int) {
		for waits := (statementWaits{}); waits.deadlockRestartCount < maxDeadlockRestartCount; restartCount++ {
			holder := &storepb.Transaction{Id: uint64(1 + restartCount%holderCount)}
			waits.deadlocked = &storepb.Outcome{Holders: []*storepb.LockHolder{{Transaction: holder}}}
			waits.countDeadlockRestart(keyCount)
		}
		return restartCount
	}
	assert.Equal(t, 3, countRestarts(30_000, 1))
	assert.Equal(t, 32, countRestarts(30_000, 100))
	assert.Equal(t, 32, countRestarts(10, 1))
}
