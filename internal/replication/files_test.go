package replication_test

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/replication"
)

// fileCommand names the only file. It starts with replication.MinFileCommand, and is valid in a JSON snapshot.
var fileCommand = []byte("\U00010000")

// simulatedFiles is the replication.FileStore of one machine.
type simulatedFiles struct {
	hasFile, canFetch, isObsolete atomic.Bool
	referenceCount                atomic.Int32
}

func (f *simulatedFiles) Acquire(uint32, []byte) (replication.EntryFiles, bool) {
	f.referenceCount.Add(1)
	return f, f.hasFile.Load()
}

func (f *simulatedFiles) Fetch(context.Context, [][]byte, []string, bool) error {
	if !f.canFetch.Load() {
		return syscall.ENOSPC
	}
	f.hasFile.Store(true)
	return nil
}

func (f *simulatedFiles) Send(context.Context, replication.Snapshot, string, []string) error {
	return nil
}
func (f *simulatedFiles) IsObsolete() bool { return f.isObsolete.Load() }
func (f *simulatedFiles) Release()         { f.referenceCount.Add(-1) }

func TestEntryCommitsOnlyOnceAMajorityHasItsFile(t *testing.T) {
	runScenario(t, 3, func(t *testing.T, c *cluster) {
		leader, followers := c.findLeaderMachine(1), c.listFollowers(1)
		leader.files.hasFile.Store(true)
		committed := make(chan replication.Position, 1)
		getReplica(leader, 1).ProposeAsync(fileCommand, func(position replication.Position, _ []byte, _ error) { committed <- position })
		time.Sleep(2 * time.Second)
		require.Empty(t, committed)

		followers[0].files.canFetch.Store(true)
		position := <-committed
		require.NotZero(t, position)
		time.Sleep(2 * time.Second)
		require.False(t, getReplica(followers[1], 1).TryApply(position))
		followers[1].files.canFetch.Store(true)
		require.NoError(t, getReplica(followers[1], 1).WaitApplied(t.Context(), position))
	})
}

func TestLogKeepsAFileUntilItIsObsoleteAndDurablyApplied(t *testing.T) {
	runScenario(t, 3, func(t *testing.T, c *cluster) {
		for _, store := range c.listStores() {
			store.files.hasFile.Store(true)
		}
		position, _, err := getReplica(c.findLeaderMachine(1), 1).Propose(t.Context(), fileCommand)
		require.NoError(t, err)
		follower := c.listFollowers(1)[0]
		restart := func() {
			time.Sleep(5 * time.Second)
			c.crash(follower)
			follower.files.referenceCount.Store(0)
			c.start(follower)
		}
		restart()
		require.EqualValues(t, 1, follower.files.referenceCount.Load(), "the log is replayed before any file is removed")
		c.waitUntilHealthy()
		require.EqualValues(t, 1, follower.files.referenceCount.Load())

		follower.files.isObsolete.Store(true)
		time.Sleep(5 * time.Second)
		require.Zero(t, follower.files.referenceCount.Load())
		follower.files.hasFile.Store(false)
		restart()
		require.True(t, getReplica(follower, 1).GetAppliedPosition().Covers(position))
	})
}

func TestDamagedLeaderResignsAndIsCopiedWhileWritesContinue(t *testing.T) {
	runScenario(t, 3, func(t *testing.T, c *cluster) {
		damaged := c.findLeaderMachine(1)
		state := damaged.disk.getMachine(1).getState()
		expected := state.Commands[0]
		state.Commands = slices.Concat([]string{"damaged"}, state.Commands[1:])
		damaged.disk.getMachine(1).replaceState(state)
		getReplica(damaged, 1).SetDamaged(true)
		c.waitUntil(func() error {
			_ = c.write(1)
			if !slices.Contains(damaged.disk.getMachine(1).getState().Commands, expected) {
				return errors.New("the replica is still damaged")
			}
			return nil
		})
	})
}
