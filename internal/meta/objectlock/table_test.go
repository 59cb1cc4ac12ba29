package objectlock

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"ordex.invalid/ordex.git/internal/api/metapb"
)

func TestGrantsAreExclusiveAndNoWeakLockWaitsNeedlessly(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		table := NewTable(nil)
		for timestamp := range uint64(100) {
			request := &metapb.ObjectLock{
				OwnerId: rapid.Uint64Range(1, 4).Draw(t, "owner"), Number: rapid.Uint64Range(1, 2).Draw(t, "number"),
				State: metapb.ObjectLockState(rapid.IntRange(0, 3).Draw(t, "state")), Mode: metapb.ObjectLockMode(rapid.IntRange(0, 10).Draw(t, "mode")),
				ObjectIds: rapid.SampledFrom([][]uint32{{1}, {2}, {1, 2}}).Draw(t, "objects"),
			}
			table.Change([]*metapb.ObjectLock{request}, timestamp)
			if timestamp%7 == 0 {
				table.Promote([]uint64{request.OwnerId})
				table = NewTable(table.Encode())
			}
			for _, lock := range table.ListLocks() {
				if blockers := table.FindBlockers(lock); lock.State == metapb.LockGranted {
					require.Empty(t, blockers.HolderIDs)
				} else if lock.State == metapb.LockQueued && lock.Mode.IsWeak() {
					require.False(t, blockers.IsEmpty())
				}
			}
		}
	})
}

func grantAndRelease(table *Table, ownerID, timestamp uint64, objectIDs ...uint32) {
	lock := &metapb.ObjectLock{OwnerId: ownerID, Mode: metapb.ModeShare, ObjectIds: objectIDs}
	table.Change([]*metapb.ObjectLock{lock.WithState(metapb.LockQueued), lock.WithState(metapb.LockGranted), lock}, timestamp)
}

func TestGrantRevokesEarlierConflictingLocksOfOtherOwners(t *testing.T) {
	const objectID, firstOwner, secondOwner = 7, 1, 2
	table := NewTable(nil)
	grantAndRelease(table, firstOwner, 10, objectID)
	grantAndRelease(table, secondOwner, 20, objectID)
	grantAndRelease(table, secondOwner, 30, objectID)
	table = NewTable(table.Encode())
	require.True(t, table.IsRevoked(firstOwner, objectID, metapb.ModeRowExclusive, 29))
	require.False(t, table.IsRevoked(firstOwner, objectID, metapb.ModeRowExclusive, 31))
	require.True(t, table.IsRevoked(secondOwner, objectID, metapb.ModeRowExclusive, 9))
	require.False(t, table.IsRevoked(secondOwner, objectID, metapb.ModeRowExclusive, 11))
	require.False(t, table.IsRevoked(firstOwner, objectID, metapb.ModeRowShare, 1))
	require.False(t, table.IsRevoked(firstOwner, objectID+1, metapb.ModeRowExclusive, 1))
}

func TestPrunedGrantStillRevokes(t *testing.T) {
	table := NewTable(nil)
	for id := range uint32(minHistoryObjectCount) {
		grantAndRelease(table, 1, 10, id)
	}
	table.PruneHistory(15)
	require.False(t, table.IsRevoked(2, minHistoryObjectCount, metapb.ModeRowExclusive, 9))
	grantAndRelease(table, 1, 20, minHistoryObjectCount)
	table.PruneHistory(15)
	require.Len(t, table.Encode().Grants, 1)
	require.True(t, table.IsRevoked(2, 0, metapb.ModeRowExclusive, 9))
	require.False(t, table.IsRevoked(2, 0, metapb.ModeRowExclusive, 11))
}
