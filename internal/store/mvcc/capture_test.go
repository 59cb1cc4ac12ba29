package mvcc

import (
	"strings"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/store/disk"
	"ordex.invalid/ordex.git/internal/store/intents"
)

func (s *testStore) readChangePage(request *storepb.ReadChangesRequest) (*storepb.ReadChangesReply, error) {
	snapshot, unresolved, err := s.getGroup(1).OpenSnapshotAt(s.t.Context(), &storepb.SnapshotRef{Timestamp: request.Through, RouteVersion: request.Through})
	require.NoError(s.t, err)
	require.Empty(s.t, unresolved)
	defer snapshot.Close()
	return snapshot.ReadChanges(request)
}

// listNetChanges reads one record per page, and returns the effect of all commits on each key.
func (s *testStore) listNetChanges(after, through uint64) map[string]storepb.Change {
	changes := map[string]storepb.Change{}
	for request := (&storepb.ReadChangesRequest{After: after, Through: through}); ; {
		reply, err := s.readChangePage(request)
		require.NoError(s.t, err)
		record, _, _ := storepb.NextChangeRecord(reply.Records)
		require.NoError(s.t, record.VisitChanges(func(change storepb.Change) {
			if first, isRepeated := changes[string(change.Key)]; isRepeated {
				change.WasLive = first.WasLive
			}
			changes[string(change.Key)] = change
		}))
		if request.ResumeKey = reply.ResumeKey; request.ResumeKey == nil {
			return changes
		}
	}
}

func TestChangeLogTellsInsertsFromUpdates(t *testing.T) {
	histories := [][]storepb.WriteKind{
		{storepb.Insert}, {storepb.Insert, storepb.Put}, {storepb.Insert, storepb.Replace}, {storepb.Insert, storepb.Delete},
		{storepb.Insert, storepb.Delete, storepb.Insert}, {storepb.Put}, {storepb.Replace}, {storepb.Delete}, {storepb.Delete, storepb.Insert},
		{storepb.Delete, storepb.Insert, storepb.Delete}, {storepb.Put, storepb.LockUpdate}, {storepb.Reinsert, storepb.Put},
	}
	spilling := intents.Limits{CommandKeys: 8}
	for name, test := range map[string]struct {
		limits intents.Limits
		kind   CommandKind
	}{"in memory": {intents.DefaultLimits, CommandResolve}, "in log order": {spilling, CommandResolve}, "in key order": {spilling, CommandResolveInKeyOrder}} {
		t.Run(name, func(t *testing.T) {
			s := newTestStore(t, test.limits)
			s.apply(1, CommandSetCapture, &storepb.CaptureSettings{Generation: 1, IsEnabled: true})
			var existing []storepb.Write
			flushes := make([][]storepb.Write, 3)
			for number, kinds := range histories {
				if kinds[0] != storepb.Insert {
					existing = append(existing, newPut(buildKey(1, number), "old"))
				}
				for index, kind := range kinds {
					flushes[index] = append(flushes[index], storepb.Write{Kind: kind, Key: buildKey(1, number)})
				}
			}
			s.commit(1, 5, existing...)
			for index, writes := range flushes {
				request := &storepb.PrepareRequest{RouteVersion: 5, Transaction: &storepb.Transaction{Id: 9, Snapshot: 5}, Sequence: uint32(index + 1), Writes: packWrites(writes...)}
				require.Equal(t, storepb.Code_CODE_OK, s.apply(1, CommandPrepare, request).Code)
			}
			for len(s.apply(1, test.kind, buildResolve(9, 6)).Unfinished) > 0 {
				snapshot, _, _ := s.getGroup(1).OpenSnapshotAt(t.Context(), &storepb.SnapshotRef{Timestamp: 6, RouteVersion: 6})
				require.Nil(t, snapshot, "a partly resolved commit must not be readable")
			}
			replica := newTestStore(t, test.limits)
			replica.copyGroup(s, 1)
			changes := replica.listNetChanges(5, 6)
			require.Len(t, changes, len(histories))
			for number, kinds := range histories {
				change := changes[string(buildKey(1, number))]
				assert.Equal(t, []bool{kinds[0] != storepb.Insert, kinds[len(kinds)-1] != storepb.Delete}, []bool{change.WasLive, change.IsLive}, "%v", kinds)
			}
		})
	}
}

func TestChangeLogIsTruncatedAndRefusesWhatItLacks(t *testing.T) {
	s := newTestStore(t, intents.DefaultLimits)
	requireRefusal := func(after uint64) {
		_, err := s.readChangePage(&storepb.ReadChangesRequest{After: after, Through: 9})
		require.True(t, sqlerror.HasCode(err, pgerrcode.ObjectNotInPrerequisiteState), "%v", err)
	}
	countRecords := func() (count int) {
		var cursor disk.Cursor
		cursor.Open(s.db, disk.ReadView)
		defer cursor.Close()
		cursor.ScanRecords(s.getGroup(1).getSpace(spaceChanges), nil, nil, func(_, _ []byte) bool { count++; return true })
		return count
	}
	s.commit(1, 2, newPut(buildKey(1, 2), "a"))
	requireRefusal(1)
	enabled := &storepb.CaptureSettings{Generation: 1, IsEnabled: true, TruncatedThrough: 2}
	s.apply(1, CommandSetCapture, enabled)
	for timestamp := 3; timestamp <= 6; timestamp++ {
		s.commit(1, uint64(timestamp), newPut(buildKey(1, timestamp), "a"))
	}
	s.settle(1, 8)
	require.Len(t, s.listNetChanges(2, 9), 4)
	s.apply(1, CommandSetCapture, &storepb.CaptureSettings{Generation: 1, IsEnabled: true, TruncatedThrough: 4})
	s.apply(1, CommandSetCapture, enabled)
	requireRefusal(3)
	require.Len(t, s.listNetChanges(4, 9), 2)
	require.Equal(t, 2, countRecords())
	s.apply(1, CommandSetCapture, &storepb.CaptureSettings{Generation: 2})
	s.apply(1, CommandSetCapture, enabled)
	s.commit(1, 9, newPut(buildKey(1, 9), "a"))
	requireRefusal(8)
	require.Zero(t, countRecords())
}

func TestPageInsideCommitIsNotContinuedOnAnotherLog(t *testing.T) {
	request := &storepb.ReadChangesRequest{After: 1, Through: 2}
	for entryCount := 1; entryCount <= 2; entryCount++ {
		s := newTestStore(t, intents.DefaultLimits)
		for range entryCount {
			s.apply(1, CommandSetCapture, &storepb.CaptureSettings{Generation: 1, IsEnabled: true})
		}
		value := strings.Repeat("v", changeRecordBytes)
		s.commit(1, 2, newPut(buildKey(1, 1), value), newPut(buildKey(1, 2), value))
		reply, err := s.readChangePage(request)
		require.Equal(t, entryCount == 2, sqlerror.HasCode(err, pgerrcode.SerializationFailure), "%v", err)
		request.ResumeKey = reply.GetResumeKey()
	}
}
