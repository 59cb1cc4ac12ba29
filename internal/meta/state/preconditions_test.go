package state_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/version"
	"ordex.invalid/ordex.git/internal/meta/state/statetest"
)

func TestPreconditionsHaveTheSameOutcomeAtEveryClusterVersion(t *testing.T) {
	const table, owner = metapb.PreconditionKind_PRECONDITION_KIND_TABLE, metapb.PreconditionKind_PRECONDITION_KIND_ADVISORY_OWNER
	d := newDriver(t)
	d.CreateTable(1)
	for precondition, expected := range map[*metapb.Precondition]metapb.Outcome{
		{Kind: table, Id: 1, Version: 1}: committed,
		{Kind: table, Id: 1, Version: 2}: metapb.Outcome_OUTCOME_TABLE_CHANGED,
		{Kind: owner, Id: 1, Version: 1}: metapb.Outcome_OUTCOME_ADVISORY_LOCKS_LOST,
	} {
		for _, clusterVersion := range []version.Cluster{version.Integrity, version.Sale} {
			commit := &metapb.Commit{}
			commit.SetPreconditions([]*metapb.Precondition{precondition}, clusterVersion)
			require.Equal(t, clusterVersion == version.Sale, len(commit.Preconditions) > 0)
			require.Equal(t, expected, d.Commit(commit).Outcome, "%v at version %d", precondition, clusterVersion)
		}
	}
	require.Equal(t, metapb.Outcome_OUTCOME_INVALID, d.Commit(&metapb.Commit{Preconditions: []*metapb.Precondition{{Kind: 99}}}).Outcome)
}

func changeTableLock(d *statetest.Driver, ownerID, sequence uint64, lockState metapb.ObjectLockState) (timestamp uint64) {
	reply := &metapb.AdvisoryReply{}
	d.Run(metapb.MethodChangeAdvisoryLocks, &metapb.AdvisoryChange{
		Version:     &metapb.AdvisoryVersion{OwnerId: ownerID, Sequence: sequence},
		ObjectLocks: []*metapb.ObjectLock{{OwnerId: ownerID, State: lockState, Mode: metapb.ModeShare, ObjectIds: []uint32{1}}},
	}, reply)
	return reply.Timestamp
}

// A gateway releases the weak locks of a commit whose outcome is unknown, and that commit may arrive after a grant.
func TestGrantRefusesEarlierWeakLocksExceptThoseOfItsTransaction(t *testing.T) {
	const ownerID = 1
	d := newDriver(t)
	d.Run(metapb.MethodAddAdvisoryOwner, &metapb.AdvisoryOwner{GatewayId: d.Begin().GatewayId}, nil)
	earlier := changeTableLock(d, ownerID, 1, metapb.LockQueued) - 1
	changeTableLock(d, ownerID, 2, metapb.LockGranted)
	later := changeTableLock(d, ownerID, 3, metapb.LockReleased)
	commit := func(lockTimestamp uint64, others ...*metapb.Precondition) metapb.Outcome {
		lock := &metapb.Precondition{Kind: metapb.PreconditionKind_PRECONDITION_KIND_WEAK_LOCK, Id: metapb.JoinWeakLockID(1, metapb.ModeRowExclusive), Version: lockTimestamp}
		return d.Commit(&metapb.Commit{Preconditions: append(others, lock)}).Outcome
	}
	requireOwner := func(sequence uint64) *metapb.Precondition {
		return &metapb.Precondition{Kind: metapb.PreconditionKind_PRECONDITION_KIND_ADVISORY_OWNER, Id: ownerID, Version: sequence}
	}
	require.Equal(t, metapb.Outcome_OUTCOME_LOCK_REVOKED, commit(earlier))
	require.Equal(t, metapb.Outcome_OUTCOME_ADVISORY_LOCKS_LOST, commit(earlier, requireOwner(0)))
	require.Equal(t, committed, commit(earlier, requireOwner(3)))
	require.Equal(t, committed, commit(later))
}
