package replication

import (
	"context"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"ordex.invalid/ordex.git/internal/base/invariant"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/replication/logstore"
)

const (
	// MinFileCommand is the least first byte of a command that can name files.
	MinFileCommand = logstore.MinMarkedByte
	// fileFetchRetryDelay is how long appends are ignored after a fetch has failed.
	fileFetchRetryDelay = 500 * time.Millisecond
	// maxFetchCommands bounds one fetch, so that a lagging log advances in steps and groups alternate.
	maxFetchCommands = 16
	// maxConcurrentFetches applies to a process, whose other work competes with the fetches.
	maxConcurrentFetches = 2
	// appendRetryTimeout is how long after a fetch the files of the dropped entries wait for the leader to repeat them.
	appendRetryTimeout = 10 * time.Second
	// fileReviewTicks is how often a replica looks for entries whose files can go.
	fileReviewTicks = 5
)

// FileStore holds the files that commands and snapshots name outside the log (I22). A replica appends such
// an entry only once it has the files, and keeps them while its log has the entry. A proposer must have them.
type FileStore interface {
	// Acquire keeps the files that a command names, without I/O. isComplete reports that all are durable.
	Acquire(groupID uint32, command []byte) (files EntryFiles, isComplete bool)
	// Fetch copies the files that commands name from the nodes at addresses.
	Fetch(ctx context.Context, commands [][]byte, addresses []string, isNewReplica bool) error
	// Send gives the node at recipient the files of snapshot. The nodes at others may have some of them too.
	Send(ctx context.Context, snapshot Snapshot, recipient string, others []string) error
}

// EntryFiles keeps the files of one command.
type EntryFiles interface {
	// IsObsolete reports that the group's state, which includes the command, no longer needs some of them.
	IsObsolete() bool
	// Release may be called on any goroutine.
	Release()
}

// fileEntries is what a member knows of the entries that name files.
type fileEntries struct {
	logged []fileEntry
	// admitted keeps the files of the appends that were stepped, until they are logged.
	admitted []EntryFiles
	// cancelFetch is not nil while a fetch runs, for an append of fetchTerm.
	fetchTerm      uint64
	cancelFetch    context.CancelFunc
	isTruncating   bool
	nextReviewTick int64
}

type fileEntry struct {
	position Position
	files    EntryFiles
}

// WaitForCopyRate delays byteCount bytes of a file, at most 256 KiB, that this process sends to a new replica.
func (h *Host) WaitForCopyRate(ctx context.Context, byteCount int) error {
	return h.snapshotLimiter.WaitN(ctx, byteCount)
}

func (m *member) namesFiles(entry *raftpb.Entry) bool {
	return logstore.IsMarked(entry.GetData()) && m.host.fileStore != nil && entry.GetType() == raftpb.EntryNormal
}

// admitAppend truncates message before the first entry with a missing file, and starts a fetch. During the fetch it
// returns false for all appends, since rejecting the later ones would make the leader repeat them in a loop.
func (m *member) admitAppend(message *raftpb.Message) bool {
	if m.files.cancelFetch != nil {
		if message.GetTerm() > m.files.fetchTerm {
			m.files.cancelFetch()
		}
		return false
	}
	var incomplete [][]byte
	var droppedFiles []EntryFiles
	completeCount := len(message.GetEntries())
	for index, entry := range message.GetEntries() {
		if m.namesFiles(entry) && entry.GetIndex() > m.committed.Index && !m.log.Holds(entry.GetTerm(), entry.GetIndex()) {
			files, isComplete := m.host.fileStore.Acquire(m.groupID, entry.GetData())
			if !isComplete {
				incomplete = append(incomplete, entry.GetData())
				completeCount = min(completeCount, index)
			}
			if index < completeCount {
				m.files.admitted = append(m.files.admitted, files)
			} else {
				droppedFiles = append(droppedFiles, files)
			}
			m.markDirty()
		}
	}
	message.Entries = message.Entries[:completeCount]
	// Raft rejects an append that does not continue the log, so its files would expire unused.
	if len(incomplete) > 0 && message.GetTerm() >= m.term && m.log.Holds(message.GetLogTerm(), message.GetIndex()) {
		m.files.fetchTerm = message.GetTerm()
		m.startFileFetch(incomplete[:min(len(incomplete), maxFetchCommands)], droppedFiles, message.GetFrom())
	} else {
		releaseEntryFiles(droppedFiles)
	}
	return true
}

func releaseEntryFiles(acquired []EntryFiles) {
	for _, files := range acquired {
		files.Release()
	}
}

// listPeerAddresses returns the addresses of the other members, except the one with excludedID.
func (m *member) listPeerAddresses(excludedID uint64) (addresses []string) {
	for _, other := range m.configuration.peers {
		if other.replicaID != excludedID && other.node.ID != m.host.self.ID && (m.leading == nil || m.host.isResponsive(other)) {
			addresses = append(addresses, other.node.Address)
		}
	}
	return addresses
}

// startFileFetch takes ownership of droppedFiles, which would otherwise expire during a long fetch.
func (m *member) startFileFetch(commands [][]byte, droppedFiles []EntryFiles, leaderID uint64) {
	addresses, isLearner := m.listPeerAddresses(leaderID), !m.configuration.isVoter
	if leader := m.configuration.getPeer(leaderID); leader != nil {
		addresses = slices.Insert(addresses, 0, leader.node.Address)
	}
	ctx, cancel := context.WithCancel(m.host.ctx)
	m.files.cancelFetch = cancel
	m.host.goroutines.Go(func() {
		defer cancel()
		defer releaseEntryFiles(droppedFiles)
		err := m.host.fetchFiles(ctx, commands, addresses, isLearner)
		if err != nil && ctx.Err() == nil {
			m.logger.Warn("fetching the files of log entries failed", "error", err)
			_ = wait.Sleep(ctx, fileFetchRetryDelay)
		}
		m.host.inbox.addTask(func() { m.files.cancelFetch = nil })
		// After an error, a full disk may need the space of droppedFiles.
		if err == nil {
			_ = wait.Sleep(ctx, appendRetryTimeout)
		}
	})
}

func (h *Host) fetchFiles(ctx context.Context, commands [][]byte, addresses []string, isNewReplica bool) error {
	if err := h.fetchSemaphore.Acquire(ctx, 1); err != nil {
		return err
	}
	defer h.fetchSemaphore.Release(1)
	return h.fileStore.Fetch(ctx, commands, addresses, isNewReplica)
}

// retainLoggedFiles is called with the entries, if any, that a Ready appends.
func (m *member) retainLoggedFiles(entries []*raftpb.Entry) {
	for _, entry := range entries {
		if m.namesFiles(entry) {
			files, isComplete := m.host.fileStore.Acquire(m.groupID, entry.GetData())
			if invariant.Enabled {
				invariant.Check(isComplete, "I22", "group %d appends entry %v without its files", m.groupID, getEntryPosition(entry))
			}
			m.files.logged = append(m.files.logged, fileEntry{getEntryPosition(entry), files})
		}
	}
	releaseEntryFiles(m.files.admitted)
	m.files.admitted = nil
}

// retainReplayedFiles runs before anything can remove a file. An applied entry whose files are gone was truncated before the restart.
func (m *member) retainReplayedFiles() error {
	entries, err := m.log.TakeMarkedEntries()
	for _, entry := range entries {
		if !m.namesFiles(entry) {
			continue
		}
		files, isComplete := m.host.fileStore.Acquire(m.groupID, entry.GetData())
		m.files.logged = append(m.files.logged, fileEntry{getEntryPosition(entry), files})
		if !isComplete && entry.GetIndex() <= m.committed.Index {
			m.log.DropThrough(entry.GetIndex())
		}
	}
	return err
}

// reviewLoggedFiles releases the files of entries that have left the log. An idle log is never truncated by
// its size, so it is also truncated through the last applied entry that keeps an obsolete file.
func (m *member) reviewLoggedFiles() {
	if len(m.files.logged) == 0 || m.host.tick.Load() < m.files.nextReviewTick {
		return
	}
	m.files.nextReviewTick = m.host.tick.Load() + fileReviewTicks
	firstIndex, _ := m.log.FirstIndex()
	var obsolete Position
	m.files.logged = slices.DeleteFunc(m.files.logged, func(entry fileEntry) bool {
		index := entry.position.Index
		if index < firstIndex || !m.log.Holds(entry.position.Term, index) {
			entry.files.Release()
			return true
		}
		if index <= min(m.committed.Index, m.GetAppliedPosition().Index) && !m.hasFollowerBelow(index) && entry.files.IsObsolete() {
			obsolete = entry.position
		}
		return false
	})
	if obsolete.Index != 0 && !m.files.isTruncating && !m.isRestoring {
		m.files.isTruncating = true
		replicaID := m.replicaID
		m.host.goroutines.Go(func() { m.truncateThrough(obsolete, replicaID) })
	}
}

// truncateThrough does nothing to a later incarnation, whose state may have been wiped (I7).
func (r *Replica) truncateThrough(position Position, replicaID uint64) {
	err := r.applier.stateMachine.MakeDurable(position)
	if err != nil {
		r.host.stopUnlessHalted(fmt.Errorf("make group %d durable up to %v: %w", r.groupID, position, err))
	}
	r.host.inbox.addTask(func() {
		m := &r.member
		m.files.isTruncating = false
		if err == nil && m.replicaID == replicaID && m.committed.Index >= position.Index && m.log.Holds(position.Term, position.Index) {
			m.log.DropThrough(position.Index)
		}
	})
}

// releaseFiles follows the durable removal of the replica's log.
func (m *member) releaseFiles() {
	if m.files.cancelFetch != nil {
		m.files.cancelFetch()
	}
	m.retainLoggedFiles(nil)
	for _, entry := range m.files.logged {
		entry.files.Release()
	}
	m.files.logged = nil
}
