package mvcc

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/readwire"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/replication"
	"ordex.invalid/ordex.git/internal/store/intents"
	"ordex.invalid/ordex.git/internal/store/layout"
)

var wholeIndex = []*storepb.Span{{Start: buildKey(1), End: buildKey(2)}}

func buildPrefixSpan(prefix int) readwire.Item {
	return readwire.Item{Start: buildKey(1, prefix), End: encoding.AppendKeyEnd(buildKey(1, prefix))}
}

func requireCode(t *testing.T, expected storepb.Code, outcome *storepb.Outcome) {
	t.Helper()
	require.Equal(t, expected, outcome.Code, outcome.Message)
}

func TestReadChecksPositionRouteAndWatermark(t *testing.T) {
	s, point := newTestStore(t, intents.DefaultLimits), readwire.Item{Start: buildKey(1, 1)}
	s.commit(1, 10, newPut(point.Start, "value"))
	s.apply(1, CommandCollectGarbage, &storepb.CollectGarbageRequest{GcWatermark: 12})
	s.apply(1, CommandFinishMove, &storepb.FinishMoveRequest{Move: &storepb.Move{Id: 1, SourceGroupId: 1}, SwitchTimestamp: 15})
	getCode := func(timestamp, routeVersion uint64, group readwire.Group) readwire.Code {
		return executeRead(t, s.reader, testLimits, readwire.Header{Timestamp: timestamp, RouteVersion: routeVersion, MaxBytes: 100}, group, point)[0].Code
	}
	require.Equal(t, readwire.Complete, getCode(12, 15, readwire.Group{ID: 1, RequiredTerm: 1, RequiredIndex: 4}))
	require.Equal(t, readwire.SnapshotTooOld, getCode(11, 15, readwire.Group{ID: 1}))
	require.Equal(t, readwire.StaleRoute, getCode(12, 14, readwire.Group{ID: 1}))
	require.Equal(t, readwire.Unavailable, getCode(12, 15, readwire.Group{ID: 2}))
	for _, group := range []readwire.Group{{ID: 1, RequiredTerm: 1, RequiredIndex: 5}, {ID: 1, RequiredTerm: 2, RequiredIndex: 4}} {
		require.Equal(t, readwire.Unavailable, getCode(12, 15, group))
		require.Equal(t, []readwire.Group{group}, s.reader.Conditions.Lagging)
	}
	require.NoError(t, s.getGroup(1).Wipe())
	require.Equal(t, readwire.Unavailable, getCode(12, 15, readwire.Group{ID: 1, RequiredIndex: 2}), "the cached row is gone too")
	require.Equal(t, readwire.Absent, getCode(12, 15, readwire.Group{ID: 1}))
}

func TestIntentNeedsAStatusOnlyIfTheSnapshotRequiresIt(t *testing.T) {
	s, point := newTestStore(t, intents.DefaultLimits), readwire.Item{Start: buildKey(1, 1)}
	s.prepare(1, 7, 5, newPut(point.Start, "value"))
	header := readwire.Header{Timestamp: 10, MaxBytes: 100}
	require.Equal(t, readwire.Absent, executeRead(t, s.reader, testLimits, header, readwire.Group{ID: 1}, point)[0].Code)

	require.Equal(t, readwire.Unavailable, s.read(1, 10, point).Code)
	owner := s.reader.Conditions.Undecided[0]
	owner.SetStatus(intents.Status{InvisibleFrom: 8, InvisibleThrough: 10})
	require.Equal(t, readwire.Absent, s.read(1, 10, point).Code)
	require.Equal(t, readwire.SnapshotTooOld, s.read(1, 7, point).Code, "meta may have forgotten the commit (I5)")
	require.Equal(t, readwire.Unavailable, s.read(1, 11, point).Code)
	owner.SetStatus(intents.Status{CommitTimestamp: 12})
	require.Equal(t, readwire.Absent, s.read(1, 11, point).Code)
	require.Equal(t, "value", string(s.read(1, 12, point).Data))
}

func TestCommitThatARequestNamesNeedsNoStatus(t *testing.T) {
	s, key := newTestStore(t, intents.DefaultLimits), buildKey(1, 1)
	s.prepare(1, 6, 5, newPut(buildKey(1, 2), "other"))
	index := s.prepare(1, 7, 5, newPut(key, "value")).Index
	getCode := func(timestamp uint64, commits ...readwire.Commit) readwire.Code {
		request := readwire.AppendHeader(nil, &readwire.Header{Timestamp: timestamp, MaxBytes: 100})
		for _, commit := range commits {
			request = readwire.AppendCommit(request, commit)
		}
		request = readwire.AppendPoint(readwire.AppendGroup(request, readwire.Group{ID: 1, RequiredTerm: 1, RequiredIndex: index}), key)
		return executeRequest(t, s.reader, testLimits, request, 1)[0].Code
	}
	require.Equal(t, readwire.Unavailable, getCode(10), "the group record at the same index is no commit")
	others := []readwire.Commit{{GroupID: 2, PrepareIndex: index, Timestamp: 8}, {GroupID: 1, PrepareIndex: index - 1, Timestamp: 8}}
	require.Equal(t, readwire.Unavailable, getCode(10, others...))
	require.Equal(t, readwire.Absent, getCode(10, append(others, readwire.Commit{GroupID: 1, PrepareIndex: index, Timestamp: 11})...))
	require.Equal(t, readwire.Complete, getCode(11), "other requests share the status")
}

func TestByteCapLandsOnEveryPositionOfAMixedRequest(t *testing.T) {
	s := newTestStore(t, intents.DefaultLimits)
	s.commit(1, 2, newPut(buildKey(1, 1, 1), "a"), newPut(buildKey(1, 1, 2), "bb"), newPut(buildKey(1, 2, 1), "cccc"), newPut(buildKey(1, 3, 1), "ddd"))
	items := []readwire.Item{buildPrefixSpan(1), {Start: buildKey(1, 2, 1)}, buildPrefixSpan(3)}
	for maxBytes := range 40 {
		dataBytes := 0
		for index, result := range executeRead(t, s.reader, testLimits, readwire.Header{Timestamp: 2, MaxBytes: maxBytes}, readwire.Group{ID: 1}, items...) {
			dataBytes += len(result.Data)
			data, rest := string(result.Data), items[index]
			if result.Code == readwire.Resume {
				require.Positive(t, result.NeededBytes)
				if len(result.ResumeKey) > 0 {
					rest.Start = result.ResumeKey
				}
				data += string(s.read(1, 2, rest).Data)
			}
			require.Equal(t, string(s.read(1, 2, items[index]).Data), data, "item %d under %d bytes", index, maxBytes)
		}
		require.LessOrEqual(t, dataBytes, maxBytes)
	}
}

func TestLatePrepareDoesNotReviveAResolvedTransaction(t *testing.T) {
	s, key := newTestStore(t, intents.DefaultLimits), buildKey(1, 1)
	s.commit(1, 5, newPut(key, "old"))
	s.commit(1, 6, storepb.Write{Kind: storepb.Delete, Key: key})
	requireCode(t, storepb.Code_CODE_CONFLICT, s.prepare(1, 5, 4, newPut(key, "old")))
	s.settle(1, 6)
	require.Zero(t, s.countVersions(1))
	requireCode(t, storepb.Code_CODE_SNAPSHOT_TOO_OLD, s.prepare(1, 5, 4, newPut(key, "old")))
}

func TestBackfillWritesBeneathNewerVersions(t *testing.T) {
	s := newTestStore(t, intents.DefaultLimits)
	backfill := func(writes ...storepb.Write) *storepb.Outcome {
		for index := range writes {
			writes[index].Kind = storepb.Insert
		}
		return s.apply(1, CommandBackfill, &storepb.BackfillRequest{Timestamp: 5, Writes: packWrites(writes...)})
	}
	deleted, kept := buildKey(1, 1, 1), buildKey(1, 1, 2)
	s.commit(1, 7, storepb.Write{Kind: storepb.Delete, Key: deleted})
	require.Empty(t, s.read(1, 7, buildPrefixSpan(1)).Data, "this caches the empty prefix")
	for range 2 {
		requireCode(t, storepb.Code_CODE_OK, backfill(newPut(deleted, "a"), newPut(kept, "b")))
	}
	require.Equal(t, []string{formatEntry(kept, []byte("b"))}, formatEntries(s.read(1, 7, buildPrefixSpan(1)).Data))
	require.Len(t, formatEntries(s.read(1, 6, buildPrefixSpan(1)).Data), 2)
	requireCode(t, storepb.Code_CODE_DUPLICATE_KEY, backfill(newPut(deleted, "other")))
}

func TestFreezeDrainsCurrentWritersAndRefusesOthers(t *testing.T) {
	s, move := newTestStore(t, intents.DefaultLimits), &storepb.Move{Id: 3, SourceGroupId: 1, DestinationGroupId: 2, Spans: wholeIndex}
	s.prepare(1, 7, 1, newPut(buildKey(1, 1), "a"))
	requireCode(t, storepb.Code_CODE_STALE_MOVE, s.apply(1, CommandFreeze, move))
	s.apply(1, CommandBeginExport, move)
	outcome := s.apply(1, CommandFreeze, move)
	requireCode(t, storepb.Code_CODE_BLOCKED, outcome)
	require.EqualValues(t, 7, outcome.Blockers[0].Id)
	requireCode(t, storepb.Code_CODE_OK, s.prepare(1, 7, 1, newPut(buildKey(1, 2), "b")))
	requireCode(t, storepb.Code_CODE_FROZEN, s.prepare(1, 8, 1, newPut(buildKey(1, 3), "c")))
	requireCode(t, storepb.Code_CODE_OK, s.prepare(1, 8, 1, newPut(buildKey(2, 3), "c")))
	s.apply(1, CommandResolve, buildResolve(7, 0))
	requireCode(t, storepb.Code_CODE_OK, s.apply(1, CommandFreeze, move))
	requireCode(t, storepb.Code_CODE_FROZEN, s.prepare(1, 7, 1, newPut(buildKey(1, 2), "b")))
	s.apply(1, CommandFinishMove, &storepb.FinishMoveRequest{Move: move})
	requireCode(t, storepb.Code_CODE_OK, s.prepare(1, 9, 1, newPut(buildKey(1, 2), "b")))
}

func TestStepsOfAFinishedMoveChangeNothing(t *testing.T) {
	s, point := newTestStore(t, intents.DefaultLimits), readwire.Item{Start: buildKey(1, 1)}
	incoming := &storepb.Move{Id: 3, SourceGroupId: 2, DestinationGroupId: 1, Spans: wholeIndex}
	outgoing := &storepb.Move{Id: 4, SourceGroupId: 1, DestinationGroupId: 2, Spans: wholeIndex}
	s.apply(1, CommandFinishMove, &storepb.FinishMoveRequest{Move: incoming})
	s.apply(1, CommandFinishMove, &storepb.FinishMoveRequest{Move: outgoing, SwitchTimestamp: 2})
	requireCode(t, storepb.Code_CODE_STALE_ROUTE, s.prepare(1, 9, 1, newPut(point.Start, "stale")))
	s.commit(1, 5, newPut(point.Start, "value"))
	for _, minActiveID := range []uint64{0, 5} {
		s.apply(1, CommandFinishMove, &storepb.FinishMoveRequest{Move: &storepb.Move{Id: 10 + minActiveID, MinActiveId: minActiveID, SourceGroupId: 1}})
		versions := appendVersion(nil, layout.Entry{Key: point.Start, Timestamp: 6})
		requireCode(t, storepb.Code_CODE_STALE_MOVE, s.apply(1, CommandImport, &storepb.ImportRequest{Move: incoming, Versions: versions}))
		requireCode(t, storepb.Code_CODE_STALE_MOVE, s.apply(1, CommandBeginExport, outgoing))
		requireCode(t, storepb.Code_CODE_OK, s.apply(1, CommandFinishMove, &storepb.FinishMoveRequest{Move: outgoing, SwitchTimestamp: 2}))
		require.Equal(t, "value", string(s.read(1, 6, point).Data))
	}
	require.Equal(t, []uint64{10, 15}, s.getGroup(1).state.FinishedMoveIds)
}

func TestLargeTransactionUsesBoundedMemory(t *testing.T) {
	limits := intents.DefaultLimits
	limits.TransactionBytes, limits.CommandKeys = 20_000, 500
	s := newTestStore(t, limits)
	for flush := range 30 {
		var writes []storepb.Write
		for row := range 100 {
			writes = append(writes, newPut(buildKey(1, flush, row), "value"))
		}
		requireCode(t, storepb.Code_CODE_OK, s.prepare(1, 7, 1, writes...))
	}
	require.LessOrEqual(t, s.getGroup(1).intents.GetMemoryBytes(), limits.TransactionBytes)
	require.NoError(t, s.getGroup(1).MakeDurable(s.getGroup(1).GetAppliedPosition()))
	s.crash()
	commandCount := 1
	for ; len(s.apply(1, CommandResolve, buildResolve(7, 2)).Unfinished) > 0; commandCount++ {
		require.Len(t, formatEntries(s.read(1, 2, buildPrefixSpan(29)).Data), 100)
	}
	require.GreaterOrEqual(t, commandCount, 6)
	require.Equal(t, 3000, s.countVersions(1))
}

func TestMeasureCountsIntentsAndSplitsBetweenPrefixes(t *testing.T) {
	s := newTestStore(t, intents.DefaultLimits)
	var writes []storepb.Write
	for number := range 80 * 3 {
		writes = append(writes, newPut(buildKey(1, number/3, number%3), "four"))
	}
	s.commit(1, 2, writes[60:140]...)
	s.prepare(1, 7, 2, writes[:80]...)
	s.engine.limits.TransactionBytes = 0
	s.prepare(1, 8, 2, writes[120:]...)
	reply, err := s.getGroup(1).Measure(context.Background(), &storepb.MeasureRequest{Spans: wholeIndex, SplitBytes: 590})
	require.NoError(t, err)
	require.EqualValues(t, 2400, reply.Sizes[0].Bytes)
	require.Equal(t, [][]byte{buildKey(1, 20), buildKey(1, 40), buildKey(1, 59), buildKey(1, 79)}, reply.Sizes[0].SplitKeys)

	var writtenKeys, writtenBytes uint64
	for _, sample := range s.engine.TakeLoadReport().Samples {
		require.True(t, ContainsKey(wholeIndex, sample.Key))
		writtenKeys, writtenBytes = writtenKeys+sample.WrittenKeys, writtenBytes+sample.WrittenBytes
	}
	require.Equal(t, []uint64{280, 2800}, []uint64{writtenKeys, writtenBytes})
	require.Empty(t, s.engine.TakeLoadReport().Samples)
}

// Each commit rewrites all keys, so a reader must see its own timestamp in all of them, whatever
// the cache, the cursors and the intents are doing.
func TestConcurrentReadsSeeWholeCommits(t *testing.T) {
	const lastTimestamp, keyCount = 280, 6
	limits := intents.DefaultLimits
	limits.TransactionBytes, limits.CommandKeys = 20_000, 64
	s := newTestStore(t, limits)
	type snapshot struct{ timestamp, requiredIndex uint64 }
	var latest atomic.Pointer[snapshot]
	var readers sync.WaitGroup
	items := []readwire.Item{buildPrefixSpan(0), {Start: buildKey(1, 0, 0)}, {Start: buildKey(1, 0, keyCount-1)}}
	runReader := func() {
		reader := s.newReader()
		defer reader.ReleaseViews()
		for step := 0; ; step++ {
			view := latest.Load()
			header := readwire.Header{Timestamp: view.timestamp, MaxBytes: 1 << 20, Reverse: step%2 == 0}
			results := executeRead(t, reader, testLimits, header, readwire.Group{ID: 1, RequiredIndex: view.requiredIndex}, items...)
			for _, owner := range reader.Conditions.Undecided {
				owner.SetStatus(intents.Status{CommitTimestamp: owner.Record.Id})
			}
			if !reader.Conditions.IsEmpty() {
				continue
			}
			values := []string{string(results[1].Data), string(results[2].Data)}
			for key, value, rest := readwire.NextEntry(results[0].Data); key != nil; key, value, rest = readwire.NextEntry(rest) {
				values = append(values, string(value))
			}
			for _, value := range values {
				if value != fmt.Sprint(view.timestamp) || len(values) != keyCount+2 {
					t.Errorf("read %q at timestamp %d", values, view.timestamp)
					return
				}
			}
			if view.timestamp == lastTimestamp {
				return
			}
			if step%3 == 0 {
				reader.ReleaseViews()
			}
		}
	}
	for timestamp := uint64(2); timestamp <= lastTimestamp; timestamp++ {
		// The padding makes a commit update the cache, invalidate it, or spill.
		var writes []storepb.Write
		for number := range keyCount + []int{0, 0, 0, 0, 0, intents.MaxSmallWrites, 200}[timestamp%7] {
			writes = append(writes, newPut(buildKey(1, number/keyCount, number%keyCount), fmt.Sprint(timestamp)))
		}
		// The second flush replaces this write, from another source if it is large.
		s.prepare(1, timestamp, timestamp-1, newPut(writes[0].Key, "replaced"))
		outcome := s.apply(1, CommandPrepare, &storepb.PrepareRequest{
			Transaction: &storepb.Transaction{Id: timestamp, Snapshot: timestamp - 1}, Sequence: 2, Writes: packWrites(writes...),
		})
		latest.Store(&snapshot{timestamp, outcome.Index})
		for count := 0; timestamp == 2 && count < 3; count++ {
			readers.Go(runReader)
		}
		kind := []CommandKind{CommandResolve, CommandResolveInKeyOrder}[timestamp%2]
		for len(s.apply(1, kind, buildResolve(timestamp, timestamp)).Unfinished) > 0 {
		}
	}
	readers.Wait()
}

func FuzzRead(f *testing.F) {
	s := newTestStore(f, intents.DefaultLimits)
	s.commit(1, 2, newPut(buildKey(1, 1, 1), "a"), newPut(buildKey(1, 1, 2), "b"))
	s.prepare(1, 7, 2, newPut(buildKey(1, 1, 3), "c"))
	f.Add(buildRequest(readwire.Header{Timestamp: 3, MaxBytes: 100, TransactionID: 7, Sequence: 1}, readwire.Group{ID: 1, RequiredIndex: 3},
		buildPrefixSpan(1), readwire.Item{Start: buildKey(1, 1, 1)}))
	f.Fuzz(func(t *testing.T, request []byte) {
		s := *s
		s.t = t
		_, _ = s.reader.Execute(nil, request, testLimits)
		s.reader.ReleaseViews()
		require.Len(t, formatEntries(s.read(1, 2, buildPrefixSpan(1)).Data), 2)
	})
}

// A malformed command must be refused, since an error would stop every replica at every restart.
func FuzzApply(f *testing.F) {
	move := &storepb.Move{Id: 3, SourceGroupId: 1, DestinationGroupId: 2, Spans: wholeIndex}
	writes := packWrites(newPut(buildKey(1, 1), "a"))
	f.Add(EncodeCommand(CommandPrepare, &storepb.PrepareRequest{Transaction: &storepb.Transaction{Id: 1}, Sequence: 1, Writes: writes}))
	f.Add(EncodeCommand(CommandResolve, buildResolve(1, 2)))
	f.Add(EncodeCommand(CommandBackfill, &storepb.BackfillRequest{Timestamp: 1, Writes: writes}))
	f.Add(EncodeCommand(CommandBeginExport, move))
	f.Add(EncodeCommand(CommandImport, &storepb.ImportRequest{Move: move, Versions: appendVersion(nil, layout.Entry{Key: buildKey(1, 1), Timestamp: 1, IsLive: true})}))
	f.Add(EncodeCommand(CommandFinishMove, &storepb.FinishMoveRequest{Move: move, SwitchTimestamp: 1}))
	f.Add(EncodeCommand(CommandAttach, &storepb.AttachRequest{RouteVersion: 1, Extents: []*storepb.Extent{{Start: buildKey(1), End: buildKey(2)}}}))
	s := newTestStore(f, intents.DefaultLimits)
	f.Fuzz(func(t *testing.T, data []byte) {
		if len(data) == 0 || CommandKind(data[0]) < CommandPrepare || CommandKind(data[0]) > CommandUndo && CommandKind(data[0]) != CommandAttach {
			return
		}
		s := *s
		s.t = t
		for groupID := uint32(1); groupID <= 2; groupID++ {
			position := replication.Position{Term: 1, Index: s.getGroup(groupID).GetAppliedPosition().Index + 1}
			require.NoError(t, s.getGroup(groupID).Apply([]replication.Entry{{Position: position, Data: data}}))
		}
	})
}
