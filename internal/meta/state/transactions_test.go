package state_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/meta/state/statetest"
)

const (
	committed = metapb.Outcome_OUTCOME_COMMITTED
	term      = statetest.Term
)

func newDriver(t testing.TB) *statetest.Driver {
	return statetest.NewDriver(t, statetest.ListAddresses(3)...)
}

func listPositions(index uint64, groupIDs ...uint32) (positions []*metapb.Position) {
	for _, groupID := range groupIDs {
		positions = append(positions, &metapb.Position{GroupId: groupID, Term: term, Index: index})
	}
	return positions
}

func getRequiredIndex(d *statetest.Driver, groupID uint32) uint64 {
	return d.GetView().Topology.GetGroup(groupID).GetRequiredPosition().Index
}

func getDecision(d *statetest.Driver, transaction *metapb.TransactionRef) metapb.Decision {
	return d.GetStatuses([]*metapb.TransactionRef{transaction}).Statuses[0].Decision
}

func abort(d *statetest.Driver, transaction *metapb.TransactionRef) metapb.Decision {
	reply := &metapb.StatusReply{}
	d.Run(metapb.MethodAbort, &metapb.AbortRequest{Transactions: []*metapb.TransactionRef{transaction}}, reply)
	return reply.Statuses[0].Decision
}

func TestCommitRaisesRequiredPositionsAndIsIdempotent(t *testing.T) {
	d := newDriver(t)
	commit := &metapb.Commit{Transaction: d.Begin(), Positions: listPositions(10, 1, 2)}
	require.Equal(t, metapb.Decision_DECISION_PENDING, getDecision(d, commit.Transaction))
	first := d.Commit(commit)
	require.Equal(t, commit.Transaction.Snapshot+1, first.Timestamp)

	d.Commit(&metapb.Commit{Positions: append(listPositions(5, 1), listPositions(20, 2)...)})
	require.Equal(t, []uint64{10, 20, 0}, []uint64{getRequiredIndex(d, 1), getRequiredIndex(d, 2), getRequiredIndex(d, 3)})
	d.RaiseEpoch(1)
	require.Equal(t, first.Timestamp, d.Commit(commit).Timestamp)
	require.Equal(t, metapb.Decision_DECISION_COMMITTED, abort(d, commit.Transaction))
}

func TestRefusalsAreFinalAndChangeNothing(t *testing.T) {
	for name, test := range map[string]struct {
		prepare  func(*statetest.Driver, *metapb.Commit)
		expected metapb.Outcome
	}{
		"aborted":         {func(d *statetest.Driver, c *metapb.Commit) { abort(d, c.Transaction) }, metapb.Outcome_OUTCOME_ABORTED},
		"below watermark": {func(d *statetest.Driver, _ *metapb.Commit) { d.CreateTable(2); d.CollectGarbage() }, metapb.Outcome_OUTCOME_TOO_OLD},
		"no snapshot":     {func(_ *statetest.Driver, c *metapb.Commit) { c.Transaction.Snapshot = 0 }, metapb.Outcome_OUTCOME_TOO_OLD},
		"future snapshot": {func(_ *statetest.Driver, c *metapb.Commit) { c.Transaction.Snapshot += 9 }, metapb.Outcome_OUTCOME_INVALID},
		"dropped table":   {func(d *statetest.Driver, _ *metapb.Commit) { d.DropTable(1) }, metapb.Outcome_OUTCOME_TABLE_CHANGED},
		"old epoch":       {func(d *statetest.Driver, _ *metapb.Commit) { d.RaiseEpoch(2) }, metapb.Outcome_OUTCOME_EPOCH_CHANGED},
		"unknown group":   {func(_ *statetest.Driver, c *metapb.Commit) { c.Positions[1].GroupId = 99 }, metapb.Outcome_OUTCOME_EPOCH_CHANGED},
		"table exists":    {func(_ *statetest.Driver, c *metapb.Commit) { c.CatalogChange = statetest.NewTableChange(1) }, metapb.Outcome_OUTCOME_TABLE_CHANGED},
		"name taken": {func(_ *statetest.Driver, c *metapb.Commit) {
			c.CatalogChange = statetest.NewTableChange(2)
			c.CatalogChange.Tables[0].Table.Indexes[0].Name = "table_1"
		}, metapb.Outcome_OUTCOME_NAME_TAKEN},
		"foreign split key": {func(_ *statetest.Driver, c *metapb.Commit) {
			c.CatalogChange = statetest.NewTableChange(2)
			c.CatalogChange.SplitKeys = [][]byte{statetest.NewKey(1, 5)}
		}, metapb.Outcome_OUTCOME_INVALID},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDriver(t)
			d.CreateTable(1)
			commit := &metapb.Commit{Transaction: d.Begin(), Positions: listPositions(10, 1, 2), Tables: []*metapb.TableVersion{{TableId: 1, Version: 1}}}
			test.prepare(d, commit)
			before := d.GetView().Timestamp
			require.Equal(t, test.expected, d.Commit(commit).Outcome)
			require.Equal(t, test.expected, d.Commit(&metapb.Commit{Transaction: commit.Transaction}).Outcome)
			require.Equal(t, before, d.GetView().Timestamp)
			require.Zero(t, getRequiredIndex(d, 1))
		})
	}
}

func TestWritersOfOlderTableVersions(t *testing.T) {
	d := newDriver(t)
	d.CreateTable(1)
	for version, oldestWritable := range []uint64{2: 0, 3: 2} {
		if version < 2 {
			continue
		}
		change := statetest.NewTableChange(1)
		change.Tables[0].ExpectedVersion = uint64(version - 1)
		change.Tables[0].Table.Version, change.Tables[0].Table.OldestWritableVersion = uint64(version), oldestWritable
		require.Equal(t, committed, d.Commit(&metapb.Commit{CatalogChange: change}).Outcome)
	}
	for version, canCommit := range []bool{false, false, true, true, false} {
		result := d.Commit(&metapb.Commit{Tables: []*metapb.TableVersion{{TableId: 1, Version: uint64(version)}}})
		require.Equal(t, canCommit, result.Outcome == committed, "version %d", version)
	}
}

func TestChangeThatRequiresNoWritesLosesToAConcurrentWriter(t *testing.T) {
	d := newDriver(t)
	d.CreateTable(1)
	used := []*metapb.TableVersion{{TableId: 1, Version: 1}}
	change := statetest.NewTableChange(1)
	change.Tables[0].ExpectedVersion, change.Tables[0].Table.Version, change.Tables[0].RequiresNoWrites = 1, 2, true
	overtaken := d.Begin()
	d.Commit(&metapb.Commit{Tables: used})
	require.Equal(t, metapb.Outcome_OUTCOME_TABLE_CHANGED, d.Commit(&metapb.Commit{Transaction: overtaken, Tables: used, CatalogChange: change}).Outcome)
	require.Equal(t, committed, d.Commit(&metapb.Commit{Tables: used, CatalogChange: change}).Outcome)
}

func TestIndexPassesBetweenTablesWithItsRanges(t *testing.T) {
	d := newDriver(t)
	d.CreateTable(1, 10, 20, 30)
	change := statetest.NewTableChange(2)
	change.Tables[0].Table.Indexes[0].Id = 1
	change.Tables = append(change.Tables, &metapb.TableChange{TableId: 1, ExpectedVersion: 1})
	require.Equal(t, committed, d.Commit(&metapb.Commit{CatalogChange: change}).Outcome)
	d.CollectGarbage()
	require.Equal(t, []uint32{1, 2, 3, 1}, d.ListOwners(1))
}

// A commit record outlives the watermark until every group's resolution is required, and the watermark
// has passed that too (I5).
func TestCommitRecordIsForgottenOnlyAfterEveryResolution(t *testing.T) {
	d := newDriver(t)
	commit := &metapb.Commit{Transaction: d.Begin(), Positions: listPositions(10, 1, 2)}
	timestamp := d.Commit(commit).Timestamp
	resolve := func(groupID uint32) *metapb.GroupResolution {
		return &metapb.GroupResolution{Position: listPositions(11, groupID)[0], Timestamp: timestamp}
	}
	d.CollectGarbage(resolve(1))
	d.CollectGarbage()
	d.CollectGarbage()
	require.Equal(t, metapb.Decision_DECISION_COMMITTED, getDecision(d, commit.Transaction))
	require.Len(t, d.ListUnresolvedGroups(), 1)

	d.CollectGarbage(resolve(2))
	require.EqualValues(t, 11, getRequiredIndex(d, 2))
	require.Equal(t, metapb.Decision_DECISION_COMMITTED, getDecision(d, commit.Transaction))
	d.CollectGarbage()
	require.Equal(t, metapb.Decision_DECISION_EXPIRED, abort(d, commit.Transaction))
	require.Equal(t, metapb.Outcome_OUTCOME_TOO_OLD, d.Commit(commit).Outcome)
	require.Zero(t, d.GetCounts().TransactionRecords)
}

func TestResolutionOfAnOldEpochIsIgnored(t *testing.T) {
	d := newDriver(t)
	timestamp := d.Commit(&metapb.Commit{Positions: listPositions(10, 1)}).Timestamp
	d.RaiseEpoch(1)
	d.CollectGarbage(&metapb.GroupResolution{Position: listPositions(11, 1)[0], Timestamp: timestamp})
	d.CollectGarbage()
	require.EqualValues(t, 10, getRequiredIndex(d, 1))
	require.Equal(t, 1, d.GetCounts().TransactionRecords)
}

func TestAbortRecordLivesUntilTheCommitIsTooOld(t *testing.T) {
	d := newDriver(t)
	transaction := d.Begin()
	abort(d, transaction)
	for range 3 {
		d.CollectGarbage()
		require.NotEqual(t, committed, d.Commit(&metapb.Commit{Transaction: transaction}).Outcome)
	}
	require.Zero(t, d.GetCounts().TransactionRecords)
	idle := d.GetView().Timestamp
	d.CollectGarbage()
	require.Equal(t, idle, d.GetView().Timestamp)
}

func TestCounters(t *testing.T) {
	d := newDriver(t)
	reserve := func(count, minimum uint64) uint64 {
		reply := &metapb.CounterReply{}
		d.Run(metapb.MethodReserveCounter, &metapb.CounterRequest{Name: "id", Count: count, Minimum: minimum}, reply)
		return reply.First
	}
	require.Equal(t, []uint64{1, 11, 100, 101}, []uint64{reserve(10, 0), reserve(1, 5), reserve(1, 100), reserve(1, 0)})
	require.ErrorContains(t, d.Propose(t.Context(), metapb.MethodReserveCounter, &metapb.CounterRequest{Name: "id", Count: math.MaxUint64}, nil), "overflows")
	d.Commit(&metapb.Commit{CatalogChange: &metapb.CatalogChange{DroppedCounters: []string{"id"}}})
	require.EqualValues(t, 1, reserve(1, 0))

	d.Commit(&metapb.Commit{CatalogChange: &metapb.CatalogChange{DroppedCounters: []string{"id"}, DefersCounterDeletion: true}})
	require.Equal(t, uint64(metapb.RetiredCounterValue+2), reserve(0, 0))
	d.CollectGarbage()
	require.EqualValues(t, 1, reserve(0, 0))
}

func TestCommitRequiresThatARetiredCounterIsUnchanged(t *testing.T) {
	d := newDriver(t)
	reserve := func(count uint64) uint64 {
		reply := &metapb.CounterReply{}
		d.Run(metapb.MethodReserveCounter, &metapb.CounterRequest{Name: "id", Count: count}, reply)
		return reply.First
	}
	retire := func(nextValue uint64) metapb.Outcome {
		return d.Commit(&metapb.Commit{CatalogChange: &metapb.CatalogChange{RetiredCounters: map[string]uint64{"id": nextValue}}}).Outcome
	}
	require.EqualValues(t, 1, reserve(10))
	require.Equal(t, metapb.Outcome_OUTCOME_TABLE_CHANGED, retire(1))
	require.EqualValues(t, 11, reserve(0))
	require.Equal(t, committed, retire(11))
	require.Equal(t, uint64(metapb.RetiredCounterValue+11), reserve(0))
}

func TestResetOfSequenceIsOrderedWithItsUsers(t *testing.T) {
	d := newDriver(t)
	const entryID = 7 | metapb.SequenceLockEntryFlag
	use := func(entryVersion uint64) metapb.Outcome {
		return d.Commit(&metapb.Commit{UsedSequences: []*metapb.TableVersion{{TableId: entryID, Version: entryVersion}}}).Outcome
	}
	changeEntry := func(transaction *metapb.TransactionRef, expectedVersion uint64, entry *metapb.Table) metapb.Outcome {
		change := &metapb.TableChange{TableId: entryID, ExpectedVersion: expectedVersion, Table: entry, RequiresNoWrites: true}
		return d.Commit(&metapb.Commit{Transaction: transaction, CatalogChange: &metapb.CatalogChange{Tables: []*metapb.TableChange{change}}}).Outcome
	}
	reset, earlier := &metapb.Table{Id: entryID, Version: 5, OldestWritableVersion: 5}, d.Begin()
	require.Equal(t, committed, use(0))
	// The use outlasts an entry that only announced a lock.
	require.Equal(t, committed, changeEntry(d.Begin(), 0, &metapb.Table{Id: entryID, Version: 1}))
	require.Equal(t, committed, changeEntry(d.Begin(), 1, nil))
	require.Equal(t, metapb.Outcome_OUTCOME_TABLE_CHANGED, changeEntry(earlier, 0, reset))
	require.Equal(t, committed, changeEntry(d.Begin(), 0, reset))
	require.Equal(t, metapb.Outcome_OUTCOME_SEQUENCE_RESET, use(4))
	require.Equal(t, committed, use(5))

	d.Commit(&metapb.Commit{})
	d.CollectGarbage()
	lastWrite, err := d.GetLastWrite(&metapb.LastWriteRequest{TableIds: []uint32{entryID}})
	require.NoError(t, err)
	require.Zero(t, lastWrite.Timestamp)
}
