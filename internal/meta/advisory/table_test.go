package advisory_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/meta/advisory"
)

func newLock(value int64) *metapb.AdvisoryLock {
	return &metapb.AdvisoryLock{Value: value, PartCount: 1, Mode: storepb.LockMode_LOCK_MODE_UPDATE}
}

func acquireLock(table *advisory.Table, ownerID, sequence uint64, value int64) metapb.AdvisoryResult {
	return table.ChangeLocks(&metapb.AdvisoryChange{Version: &metapb.AdvisoryVersion{OwnerId: ownerID, Sequence: sequence}, Acquired: newLock(value)})
}

func TestLateRequestsAcquireNothing(t *testing.T) {
	table := advisory.NewTable(nil)
	first, second := table.AddOwner(&metapb.AdvisoryOwner{}), table.AddOwner(&metapb.AdvisoryOwner{})
	for range 2 {
		require.Equal(t, metapb.AdvisoryResult_ADVISORY_RESULT_APPLIED, acquireLock(table, first, 1, 7))
		require.Equal(t, metapb.AdvisoryResult_ADVISORY_RESULT_BLOCKED, acquireLock(table, second, 1, 7))
	}
	table.ChangeLocks(&metapb.AdvisoryChange{Version: &metapb.AdvisoryVersion{OwnerId: first, Sequence: 2}, Released: []*metapb.AdvisoryLock{newLock(7)}})
	require.False(t, table.IsCurrent(&metapb.AdvisoryVersion{OwnerId: first, Sequence: 1}))
	require.Equal(t, metapb.AdvisoryResult_ADVISORY_RESULT_BLOCKED, acquireLock(table, first, 1, 7))
	require.Equal(t, metapb.AdvisoryResult_ADVISORY_RESULT_BLOCKED, acquireLock(table, second, 1, 7))
	table.RemoveOwner(second)
	require.Equal(t, metapb.AdvisoryResult_ADVISORY_RESULT_OWNER_REMOVED, acquireLock(table, second, 2, 7))
	require.Empty(t, table.ListLocks())
}

func TestLockCountIsLimited(t *testing.T) {
	table := advisory.NewTable(nil)
	first, second := table.AddOwner(&metapb.AdvisoryOwner{}), table.AddOwner(&metapb.AdvisoryOwner{})
	for value := range int64(metapb.MaxAdvisoryLockCount) {
		acquireLock(table, first, uint64(value+1), value)
	}
	require.Equal(t, metapb.AdvisoryResult_ADVISORY_RESULT_FULL, acquireLock(table, second, 1, -1))
	table.RemoveOwner(first)
	require.Equal(t, metapb.AdvisoryResult_ADVISORY_RESULT_APPLIED, acquireLock(table, second, 2, -1))
}
