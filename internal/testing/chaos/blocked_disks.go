package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"ordex.invalid/ordex.git/internal/tools/admin"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

// A process gives up its roles once its disk has blocked for these durations. The idle groups of a store add 2 s to its 40 ticks.
const (
	storeStallDuration = 10 * time.Second
	metaStallDuration  = 4 * time.Second
)

func getSyncBlockDirectory(runDirectory string) string {
	return filepath.Join(runDirectory, "blocked-syncs")
}

// blockSyncs blocks the syncs of processes until the fault ends, or they are restarted.
func (t *testbed) blockSyncs(processes ...*cluster.Process) (fault, error) {
	directory := getSyncBlockDirectory(t.options.Directory)
	err := os.MkdirAll(directory, 0o700)
	var paths []string
	for _, process := range processes {
		path := filepath.Join(directory, strconv.Itoa(process.GetPID()))
		paths, err = append(paths, path), errors.Join(err, os.WriteFile(path, nil, 0o600))
	}
	return fault{detail: fmt.Sprint(listNames(processes...)), end: func() (err error) {
		for _, path := range paths {
			err = errors.Join(err, os.RemoveAll(path))
		}
		return err
	}}, err
}

// blockDisk blocks the disk of one store, or now and then those of all.
func (t *testbed) blockDisk(random *rand.Rand) (fault, error) {
	return t.blockOneOrAll(random, t.drawStore(random), t.cluster.Stores)
}

// blockMetaDisk blocks the disk of meta's leader, or now and then those of all members.
func (t *testbed) blockMetaDisk(random *rand.Rand) (fault, error) {
	return t.blockOneOrAll(random, cmp.Or(t.metaLeader.Load(), t.cluster.Metas[0]), t.cluster.Metas)
}

func (t *testbed) blockOneOrAll(random *rand.Rand, one *cluster.Process, all []*cluster.Process) (fault, error) {
	if random.IntN(5) == 0 {
		return t.blockSyncs(all...)
	}
	return t.blockSyncs(one)
}

// blockLeadingStore returns once meta no longer counts the store as live.
func (t *testbed) blockLeadingStore(ctx context.Context) (fault, error) {
	store, storeID, err := t.findLeadingStore(ctx)
	if err != nil {
		return fault{}, err
	}
	started, err := t.blockSyncs(store)
	return started, errors.Join(err, t.waitForStatus(ctx, store.Name+" is not live", func(status *admin.Status) bool {
		return slices.ContainsFunc(status.Stores, func(store admin.StoreStatus) bool { return store.ID == storeID && store.State != "live" })
	}))
}

// blockMetaLeader returns once a successor has heard from the leader of every group.
func (t *testbed) blockMetaLeader(ctx context.Context) (fault, error) {
	leader := t.metaLeader.Load()
	started, err := t.blockSyncs(leader)
	return started, errors.Join(err, t.waitForStatus(ctx, "the stores follow a successor of "+leader.Name, func(status *admin.Status) bool {
		return status.MetaLeader != leader.Address &&
			!slices.ContainsFunc(status.Groups, func(group admin.GroupStatus) bool { return group.LeaderStoreID == 0 })
	}))
}
