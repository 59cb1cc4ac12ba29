package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/replication"
	"ordex.invalid/ordex.git/internal/store/reads"
)

// errRemoved ends a store that was decommissioned and holds no replica any more.
var errRemoved = errors.New("was removed from the cluster")

// checkMembership returns an error if the store must stop.
func (s *server) checkMembership(ctx context.Context, reply *metapb.HeartbeatReply) error {
	if reply.IsSuperseded {
		return s.checkAddress(ctx)
	}
	// Meta removes a replica only once its group has three healthy ones elsewhere.
	if reply.Membership == metapb.Membership_MEMBERSHIP_REMOVED && len(s.host.ListReplicas()) == 0 {
		return fmt.Errorf("store %d %w; empty %s to join as a new store", s.identity.StoreID, errRemoved, s.config.DataDirectory)
	}
	return nil
}

// checkAddress asks a confirmed leader, since a deposed one may not know that this process registered (I23).
// The next heartbeat repeats what fails.
func (s *server) checkAddress(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, heartbeatTimeout)
	defer cancel()
	topology, _ := s.meta.GetTopology(ctx)
	for _, store := range topology.GetStores() {
		if store.Id != s.identity.StoreID {
			continue
		}
		if store.Address != s.node.Address() {
			return fmt.Errorf("a process at %s has taken over as store %d, with a copy of this data directory", store.Address, store.Id)
		}
		// The registration of the previous process at this address can arrive late.
		if store.Replaced && replication.NewCoordinator(s.node).IsRunning(ctx, replication.Node{ID: store.Id, Address: store.Address}) {
			_ = s.register(ctx)
		}
	}
	return nil
}

// closeDatabase returns cause with any further error. After errRemoved it also deletes the files, in which the
// rows of removed replicas remain.
func (s *server) closeDatabase(cause error) error {
	if !errors.Is(cause, errRemoved) {
		return errors.Join(cause, s.db.Close())
	}
	err := s.db.Flush()
	groupIDs := s.db.ListGroups()
	err = errors.Join(err, s.db.Close())
	if err == nil && len(groupIDs) == 0 {
		err = s.removeStoredData()
	}
	return errors.Join(cause, err)
}

// removeStoredData leaves only the identity at the top of the data directory. It empties each subdirectory, since that can be
// a symbolic link or a mount point.
func (s *server) removeStoredData() (err error) {
	fileSystem := s.config.getFileSystem()
	for _, name := range []string{filepath.Join(databaseDirectory, segmentDirectory), databaseDirectory, logDirectory, runDirectory} {
		directory := filepath.Join(s.config.DataDirectory, name)
		entries, listError := fileSystem.List(directory)
		if !errors.Is(listError, fs.ErrNotExist) {
			err = errors.Join(err, listError)
		}
		for _, entry := range entries {
			err = errors.Join(err, fileSystem.RemoveAll(filepath.Join(directory, entry)))
		}
	}
	return errors.Join(err, reads.RemoveSavedKeys(fileSystem, filepath.Join(s.config.DataDirectory, savedKeysFile)))
}
