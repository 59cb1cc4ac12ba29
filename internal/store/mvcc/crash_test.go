package mvcc

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/replication"
	"ordex.invalid/ordex.git/internal/store/disk"
	"ordex.invalid/ordex.git/internal/store/intents"
	"ordex.invalid/ordex.git/internal/store/layout"
)

const crashKeyCount = 40

// crashRun changes one store at random, and keeps what a power loss before each of its file operations would leave.
// Index 1 moves between groups 1 and 2.
type crashRun struct {
	*testStore
	random *rand.Rand
	// peer applies the same logs, and sends snapshots.
	peer              *testStore
	timestamp, moveID uint64
	owner             uint32
	rows              map[string]string

	mutex sync.Mutex
	logs  [3][]loggedEntry
	disks []crashedDisk
}

type loggedEntry struct {
	data []byte
	// files is nil once the entry is truncated.
	files *EntryFiles
	// rows is the content of the group after the entry, or nil within a move.
	rows map[string]string
}

type crashedDisk struct {
	fs        *vfs.MemFS
	operation string
	// logs have the entries that were appended before the crash.
	logs [3][]loggedEntry
}

func TestCrashAtEveryFileOperation(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			r := &crashRun{
				testStore: newTestStore(t, intents.DefaultLimits), peer: newTestStore(t, intents.DefaultLimits),
				random: rand.New(rand.NewPCG(seed, 0)), timestamp: 1, owner: 1, rows: map[string]string{},
			}
			var linkCount atomic.Int32
			lossRandom := rand.New(rand.NewPCG(seed, 1))
			r.onFileOperation.Store(new(func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpLink {
					linkCount.Add(1)
				}
				if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
					r.recordCrash(operation, lossRandom)
				}
				return nil
			}))
			for range 60 {
				r.runStep()
			}
			r.onFileOperation.Store(nil)
			r.mutex.Lock()
			defer r.mutex.Unlock()
			require.Greater(t, len(r.disks), 100)
			require.Positive(t, linkCount.Load())
			for _, crashed := range r.disks {
				crashed.checkRecovery(t)
			}
		})
	}
}

func (r *crashRun) recordCrash(operation errorfs.Op, random *rand.Rand) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.linkMutex.Lock()
	defer r.linkMutex.Unlock()
	config := vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random}
	r.disks = append(r.disks, crashedDisk{r.fs.CrashClone(config), fmt.Sprintf("%+v", operation), [3][]loggedEntry{1: slices.Clone(r.logs[1]), 2: slices.Clone(r.logs[2])}})
}

func (r *crashRun) runStep() {
	groupID := 1 + r.random.Uint32N(2)
	switch r.random.IntN(12) {
	case 0, 1, 2:
		r.log(r.owner, CommandCollectGarbage, &storepb.CollectGarbageRequest{GcWatermark: r.timestamp - r.random.Uint64N(2)}, r.rows)
		[]*testStore{r.testStore, r.testStore, r.peer}[r.random.IntN(3)].mergeAll(r.owner, 1<<(8+r.random.IntN(10)))
	case 3:
		r.move()
	case 4:
		r.copyGroup(r.peer, groupID)
	case 5:
		require.NoError(r.t, r.engine.ReleaseUnlisted())
	case 6:
		r.truncateLog(groupID)
	default:
		r.write()
	}
	r.removeUnreferenced()
}

func (r *crashRun) log(groupID uint32, kind CommandKind, request proto.Message, rows map[string]string) {
	entry := loggedEntry{data: EncodeCommand(kind, request), files: &EntryFiles{}, rows: maps.Clone(rows)}
	if kind >= replication.MinFileCommand {
		entry.files, _ = r.getGroup(groupID).AcquireEntryFiles(entry.data)
	}
	r.mutex.Lock()
	r.logs[groupID] = append(r.logs[groupID], entry)
	r.mutex.Unlock()
	require.Equal(r.t, storepb.Code_CODE_OK, r.applyEntry(groupID, entry.data).Code)
	r.peer.applyEntry(groupID, entry.data)
}

func (r *crashRun) truncateLog(groupID uint32) {
	require.NoError(r.t, r.getGroup(groupID).MakeDurable(r.getGroup(groupID).GetAppliedPosition()))
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index, entry := range r.logs[groupID] {
		if entry.files != nil {
			entry.files.Release()
			r.logs[groupID][index].files = nil
		}
	}
}

func (r *crashRun) write() {
	var writes []storepb.Write
	for number := r.random.IntN(8); number < crashKeyCount; number += 1 + r.random.IntN(8) {
		writes = append(writes, newPut(buildKey(1, number), fmt.Sprint(r.timestamp)))
		if r.random.IntN(3) == 0 {
			writes[len(writes)-1].Kind = storepb.Delete
		}
	}
	transaction := &storepb.Transaction{Id: r.timestamp, Snapshot: r.timestamp}
	r.log(r.owner, CommandPrepare, &storepb.PrepareRequest{RouteVersion: r.timestamp, Transaction: transaction, Sequence: 1, Writes: packWrites(writes...)}, r.rows)
	for _, write := range writes {
		r.rows[string(write.Key)] = string(write.Value)
		if write.Kind == storepb.Delete {
			delete(r.rows, string(write.Key))
		}
	}
	r.timestamp++
	r.log(r.owner, CommandResolve, buildResolve(transaction.Id, r.timestamp), r.rows)
}

func (r *crashRun) move() {
	r.moveID++
	move := buildMove(r.moveID, r.owner, 3-r.owner)
	r.log(r.owner, CommandBeginExport, move, r.rows)
	require.NoError(r.t, r.peer.getGroup(r.owner).Export(r.t.Context(), move, false, func(request *storepb.ImportRequest) error {
		r.copyFiles(r.peer, storepb.ListChecksums(request.Extents))
		r.log(move.DestinationGroupId, GetImportKind(request), request, nil)
		return nil
	}))
	finish := &storepb.FinishMoveRequest{Move: move}
	if r.random.IntN(3) != 0 {
		r.timestamp++
		finish.SwitchTimestamp, r.owner = r.timestamp, move.DestinationGroupId
	}
	r.log(r.owner, CommandFinishMove, finish, r.rows)
	r.log(3-r.owner, CommandFinishMove, finish, map[string]string{})
}

// checkRecovery expects the rows of the applied position, and then those of each entry that is applied again.
func (d crashedDisk) checkRecovery(t *testing.T) {
	s := &testStore{t: t, fs: d.fs, limits: intents.DefaultLimits}
	s.open()
	defer s.close()
	for groupID := uint32(1); groupID <= 2; groupID++ {
		group := s.getGroup(groupID)
		appliedCount := int(group.GetAppliedPosition().Index)
		for index := max(appliedCount-1, 0); index < len(d.logs[groupID]); index++ {
			entry := d.logs[groupID][index]
			if index >= appliedCount {
				require.NotNil(t, entry.files, "entry %d was truncated before %s", index, d.operation)
				s.applyEntry(groupID, entry.data)
			}
			rows, err := readAllRows(group)
			require.NoError(t, err, "entry %d after a crash before %s", index, d.operation)
			if entry.rows != nil {
				require.Equal(t, entry.rows, rows, "entry %d after a crash before %s", index, d.operation)
			}
		}
	}
}

func readAllRows(group *Group) (map[string]string, error) {
	var delta disk.Cursor
	defer delta.Close()
	view, _ := group.openView(&delta)
	defer view.Release()
	var cursor layout.Cursor
	cursor.Reset(view.List, &delta, group.getSpace(spaceVersions))
	rows := map[string]string{}
	cursor.Scan(nil, nil, disk.MaxTimestamp, false, func(entry layout.Entry) bool {
		if entry.IsLive {
			rows[string(entry.Key)] = string(entry.Value)
		}
		return true
	})
	return rows, cursor.Err()
}
