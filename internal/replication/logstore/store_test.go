package logstore

import (
	"bytes"
	"encoding/binary"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"pgregory.net/rapid"
)

const testSegmentBytes = 300

// expectedLog holds all entries of a group from index 1, and how far it may be truncated.
type expectedLog struct {
	entries       []*raftpb.Entry
	durableIndex  uint64
	promisedEpoch uint32
}

func checkStore(t require.TestingT, store *Store, expected map[uint32]expectedLog) {
	require.Len(t, store.ListLogs(), len(expected))
	for _, log := range store.ListLogs() {
		model := expected[log.GroupID()]
		require.Equal(t, model.promisedEpoch, log.GetPromisedEpoch())
		first, _ := log.FirstIndex()
		_, last := log.GetLast()
		require.LessOrEqual(t, first-1, model.durableIndex)
		// A log whose entries were all truncated restarts empty, and is reset by its owner.
		if last == 0 && model.durableIndex == uint64(len(model.entries)) {
			if model.durableIndex > 0 {
				log.Reset(model.entries[model.durableIndex-1].GetTerm(), model.durableIndex)
			}
			continue
		}
		require.Len(t, model.entries, int(last))
		entries, err := log.Entries(first, last+1, math.MaxUint64)
		require.NoError(t, err)
		require.Len(t, entries, int(last+1-first))
		for _, entry := range entries {
			original := model.entries[entry.GetIndex()-1]
			require.True(t, log.Holds(original.GetTerm(), original.GetIndex()))
			require.Equal(t, original.GetTerm(), entry.GetTerm())
			require.True(t, bytes.Equal(original.GetData(), entry.GetData()))
		}
	}
}

func TestStoreMatchesAModelAcrossPowerLoss(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		files := vfs.NewCrashableMem()
		store, err := Open(files, "/log", testSegmentBytes)
		require.NoError(t, err)
		current, synced := map[uint32]expectedLog{}, map[uint32]expectedLog{}
		var term uint64
		groupIDs := rapid.Uint32Range(0, 2)
		sync := func(t *rapid.T) {
			require.NoError(t, store.Sync())
			synced = maps.Clone(current)
		}
		t.Repeat(map[string]func(*rapid.T){
			"": func(t *rapid.T) { checkStore(t, store, current) },
			"append": func(t *rapid.T) {
				groupID := groupIDs.Draw(t, "group")
				model := current[groupID]
				keptCount := max(int(model.durableIndex), len(model.entries)-rapid.IntRange(0, 2).Draw(t, "overwritten"))
				model.entries, term = slices.Clip(model.entries[:keptCount]), term+1
				for _, data := range rapid.SliceOfN(rapid.SliceOfN(rapid.Byte(), 0, 100), 1, 5).Draw(t, "data") {
					model.entries = append(model.entries, NewEntry(term, uint64(len(model.entries)+1), raftpb.EntryNormal, data))
				}
				model.promisedEpoch++
				store.OpenLog(groupID).Append(model.entries[keptCount:])
				store.OpenLog(groupID).PromiseEpoch(model.promisedEpoch)
				current[groupID] = model
			},
			"remove": func(t *rapid.T) {
				groupID := groupIDs.Draw(t, "group")
				store.RemoveLog(groupID)
				delete(current, groupID)
			},
			"sync": func(t *rapid.T) {
				sync(t)
				for _, log := range store.ListLogs() {
					log.Evict(rapid.Uint64Range(0, 20).Draw(t, "evicted"))
				}
			},
			"truncate": func(t *rapid.T) {
				if store.GetSegmentCount() < 2 {
					t.Skip()
				}
				durableIndexes := map[uint32]uint64{}
				for _, groupID := range slices.Sorted(maps.Keys(current)) {
					model := current[groupID]
					model.durableIndex = rapid.Uint64Range(model.durableIndex, uint64(len(model.entries))).Draw(t, "durable")
					current[groupID], durableIndexes[groupID] = model, model.durableIndex
				}
				require.NoError(t, store.DeleteOldestSegment(durableIndexes))
				sync(t)
			},
			"lose power": func(t *rapid.T) {
				files = files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(term, 0))})
				store, err = Open(files, "/log", testSegmentBytes)
				require.NoError(t, err)
				current = maps.Clone(synced)
			},
		})
	})
}

// writeLog returns a closed store with entryCount entries, one per frame.
func writeLog(t *testing.T, entryCount uint64) (*vfs.MemFS, *Store) {
	files := vfs.NewMem()
	store, err := Open(files, "/log", testSegmentBytes)
	require.NoError(t, err)
	for index := range entryCount {
		store.OpenLog(1).Append([]*raftpb.Entry{NewEntry(1, index+1, raftpb.EntryNormal, []byte("the data of one entry"))})
		require.NoError(t, store.Sync())
	}
	require.NoError(t, store.Close())
	return files, store
}

func getContent(t *testing.T, files *vfs.MemFS, target *segment) []byte {
	content, err := files.UnsafeGetFileDataBuffer(target.path)
	require.NoError(t, err)
	return content
}

// Damage to the last frame cannot be told from a torn write. It rolls the log
// back, which replication tolerates. All other damage must be reported.
func TestEveryDamagedByteIsDetected(t *testing.T) {
	const entryCount = 18
	_, layout := writeLog(t, entryCount)
	require.Greater(t, layout.GetSegmentCount(), 2)
	lastEntry := layout.logs[1].locations.get(entryCount - 1)
	previousEntry := layout.logs[1].locations.get(entryCount - 2)
	require.Equal(t, lastEntry.segment, previousEntry.segment)
	for _, target := range layout.segments {
		for offset := range target.length {
			files, _ := writeLog(t, entryCount)
			getContent(t, files, target)[offset] ^= 0x10
			store, err := Open(files, "/log", testSegmentBytes)
			if target.number != lastEntry.segment || offset < previousEntry.offset+previousEntry.size {
				require.ErrorContains(t, err, target.path, "offset %d", offset)
				continue
			}
			require.NoError(t, err)
			_, lastIndex := store.OpenLog(1).GetLast()
			require.EqualValues(t, entryCount-1, lastIndex)
		}
	}
}

func TestDamageAfterOpenIsDetectedOnRead(t *testing.T) {
	files, _ := writeLog(t, 2)
	store, err := Open(files, "/log", testSegmentBytes)
	require.NoError(t, err)
	getContent(t, files, store.segments[0])[store.logs[1].locations.get(0).offset+5] ^= 1
	_, err = store.OpenLog(1).Entries(1, 3, math.MaxUint64)
	require.ErrorIs(t, err, ErrCorrupt)
}

func TestMissingSegmentIsDetected(t *testing.T) {
	files, store := writeLog(t, 18)
	require.NoError(t, files.Remove(store.segments[1].path))
	_, err := Open(files, "/log", testSegmentBytes)
	require.ErrorIs(t, err, ErrCorrupt)
}

func TestOtherFormatVersionIsRefused(t *testing.T) {
	files, store := writeLog(t, 1)
	binary.LittleEndian.PutUint32(getContent(t, files, store.segments[0])[len(segmentMagic):], formatVersion+1)
	_, err := Open(files, "/log", testSegmentBytes)
	require.ErrorContains(t, err, "format version 3")
}

func TestDirectoryIsLocked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := vfs.NewMem()
		_, err := Open(files, "/log", testSegmentBytes)
		require.NoError(t, err)
		_, err = Open(files, "/log", testSegmentBytes)
		require.ErrorContains(t, err, "another process")
	})
}
