package store

import (
	"encoding/binary"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/diskspace"
	"ordex.invalid/ordex.git/internal/replication"
	"ordex.invalid/ordex.git/internal/store/disk"
	"ordex.invalid/ordex.git/internal/store/mvcc"
)

func buildDeletion(keyCount int) []byte {
	var writes []byte
	for index := range keyCount {
		writes = storepb.AppendWrite(writes, storepb.Delete, binary.BigEndian.AppendUint64(nil, uint64(index)), nil)
	}
	return mvcc.EncodeCommand(mvcc.CommandPrepare, &storepb.PrepareRequest{Writes: writes})
}

// testGroup has no quorum with free space.
type testGroup struct {
	groupCapacity
	memoryPercent uint32
	roundTrip     time.Duration
	isCongested   bool
}

func (testGroup) GroupID() uint32               { return 1 }
func (testGroup) IsAtDiskReserve() bool         { return true }
func (g testGroup) GetMemoryPercent() uint32    { return g.memoryPercent }
func (g testGroup) GetRoundTrip() time.Duration { return g.roundTrip }
func (g testGroup) TakeCongestionReport() bool  { return g.isCongested }

// runOnServer runs test in simulated time, on a server that has only a database.
func runOnServer(t *testing.T, test func(*testing.T, *server)) {
	synctest.Test(t, func(t *testing.T) {
		db, err := disk.Open(disk.Config{Directory: "data", CacheBytes: 1 << 20, FS: vfs.NewMem()})
		require.NoError(t, err)
		defer func() { require.NoError(t, db.Close()) }()
		// The usage of a missing directory is unknown, so the server's own disk is not near its reserve.
		test(t, &server{db: db, space: diskspace.NewMonitor(t.TempDir()+"/missing", 0)})
	})
}

// fillWindow admits copies of command until one times out, or there are 100, and then releases them.
func (s *server) fillWindow(t *testing.T, group testGroup, command []byte) (admittedCount int) {
	for ; admittedCount < 100; admittedCount++ {
		leaveWindow, err := s.admitBulk(t.Context(), group, command, usesNoSpace)
		if err != nil {
			require.ErrorIs(t, err, replication.ErrOverloaded)
			break
		}
		defer leaveWindow()
	}
	return admittedCount
}

func TestBulkWindowBoundsTheWorkBeforeASmallWrite(t *testing.T) {
	runOnServer(t, func(t *testing.T, s *server) {
		large := buildDeletion(storepb.TargetPrepareKeyCount)
		require.Less(t, len(large), bulkWriteBytes)
		require.True(t, hasManyWrites(storepb.FindWrites(large[1:])))
		require.Equal(t, 100, s.fillWindow(t, testGroup{memoryPercent: 100}, buildDeletion(10)))
		require.Equal(t, 1, s.fillWindow(t, testGroup{}, buildDeletion(100_000)))
		require.Equal(t, unpacedCommandCount-1, s.fillWindow(t, testGroup{}, large))
		require.Equal(t, maxCommandCount-1, s.fillWindow(t, testGroup{roundTrip: time.Second}, large), "with distant replicas")
		require.Equal(t, 1, s.fillWindow(t, testGroup{memoryPercent: 100}, large), "with scarce memory")
		s.fillWindow(t, testGroup{isCongested: true}, large)
		require.Equal(t, 1, s.fillWindow(t, testGroup{}, large), "after a follower's report of congestion")
	})
}

func TestResolutionsDoNotWaitBehindPrepares(t *testing.T) {
	runOnServer(t, func(t *testing.T, s *server) {
		leaveWindow, err := s.enterWindow(t.Context(), testGroup{}, buildDeletion(100_000))
		require.NoError(t, err)
		defer leaveWindow()
		require.Positive(t, s.fillWindow(t, testGroup{}, mvcc.EncodeCommand(mvcc.CommandResolveInKeyOrder, &storepb.ResolveRequest{})))
	})
}

func TestQueuedPreparesLearnThatTheDisksAreFull(t *testing.T) {
	runOnServer(t, func(t *testing.T, s *server) {
		command := buildDeletion(100_000)
		leaveWindow, err := s.admitBulk(t.Context(), testGroup{}, command, usesNoSpace)
		require.NoError(t, err)
		const writerCount = 8
		var writers sync.WaitGroup
		for range writerCount {
			time.Sleep((bulkWriteTimeout - spaceTimeout) / writerCount)
			writers.Go(func() {
				err := replication.ErrOverloaded
				for attemptCount := 0; attemptCount < 3 && errors.Is(err, replication.ErrOverloaded); attemptCount++ {
					_, err = s.admitBulk(t.Context(), testGroup{}, command, addsData)
				}
				assert.ErrorIs(t, err, errQuorumAtDiskReserve)
			})
		}
		leaveWindow()
		writers.Wait()
	})
}
