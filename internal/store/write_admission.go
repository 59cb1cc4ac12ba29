package store

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/replication"
	"ordex.invalid/ordex.git/internal/store/intents"
	"ordex.invalid/ordex.git/internal/store/mvcc"
)

const (
	// bulkWriteBytes is the size from which a write request waits for compactions and for the log.
	bulkWriteBytes     = 64 << 10
	bulkWriteTimeout   = 5 * time.Second
	spaceTimeout       = 2 * time.Second
	overloadRetryDelay = 5 * time.Millisecond
	// A prepare of yieldingWriteBytes waits up to yieldTimeout for a group that is resolving.
	yieldingWriteBytes = 2 << 10
	yieldTimeout       = time.Second
	yieldPollInterval  = 20 * time.Millisecond
)

// writeConditions are what must precede the logging of a write. With the zero value, it is logged at once.
type writeConditions struct {
	// yieldsToResolutions keeps prepares from outrunning the resolution of spilled intents, or ever more would spill.
	yieldsToResolutions bool
	// needsCapacity refers to compactions, the log, and the space and rate of the disks for spaceUse.
	needsCapacity    bool
	spaceUse         spaceUse
	needsInsertCheck bool
	// deletion is the move, if the write deletes dropped indexes. Their intents must be resolved first.
	deletion *storepb.Move
}

// admitWrite returns the conditions of a request to a leader, or why it is refused.
func (s *server) admitWrite(w *write, request []byte) (writeConditions, error) {
	conditions := writeConditions{needsCapacity: len(request) >= bulkWriteBytes || w.kind == mvcc.CommandResolve && w.group.IsResolving()}
	if w.kind == mvcc.CommandFinishMove {
		conditions.deletion = findDeletion(request)
	}
	if w.kind == mvcc.CommandUndo {
		undo := &storepb.UndoRequest{}
		// Only the undo of spilled intents has a second step.
		conditions.needsCapacity, w.maxKeyCount = proto.Unmarshal(request, undo) == nil && undo.ResumeIndex != 0, s.getStepKeyCount()
	}
	if w.kind != mvcc.CommandPrepare {
		return conditions, nil
	}
	writes := storepb.FindWrites(request)
	if err := s.checkWriteSizes(writes); err != nil {
		return conditions, err
	}
	use := getSpaceUse(writes)
	conditions.needsCapacity = conditions.needsCapacity || hasManyWrites(writes)
	if use == addsData && w.replica.IsAtDiskReserve() {
		if !s.waitsForSpace(len(request), 0) {
			return conditions, errQuorumAtDiskReserve
		}
		conditions.needsCapacity = true
	}
	if w.replica.AwaitsDiskReports() {
		return conditions, replication.ErrOverloaded
	}
	conditions.needsInsertCheck = w.group.NeedsInsertCheck(writes)
	conditions.yieldsToResolutions = len(request) >= yieldingWriteBytes && w.group.IsResolving()
	// A small prepare that exceeds the disk's rate waits like a large one.
	conditions.needsCapacity = conditions.needsCapacity || conditions.yieldsToResolutions || !s.admitRate(w.replica, use, len(request))
	if conditions.needsCapacity {
		conditions.spaceUse = use
	} else if use == deletesOrLocks && !w.replica.AdmitDeletion(len(request)) {
		return conditions, errQuorumAtDiskReserve
	}
	return conditions, nil
}

// waitsForSpace reports whether a prepare of sizeBytes that has waited for elapsed waits on. Unresolved intents count with
// more space than they will take, so a fast load can make a group look full for a moment. After one such wait has failed,
// the others are skipped: writes that find no room to wait are repeated, so their waits would add up.
func (s *server) waitsForSpace(sizeBytes int, elapsed time.Duration) bool {
	if elapsed > spaceTimeout {
		s.spaceTimedOutAt.Store(new(time.Now()))
	}
	timedOutAt := s.spaceTimedOutAt.Load()
	hasTimedOut := timedOutAt != nil && time.Since(*timedOutAt) < bulkWriteTimeout
	return sizeBytes >= yieldingWriteBytes && !hasTimedOut && !s.space.Get().IsNearReserve()
}

// addSpillDecision keeps the intents of all groups within their share of each replica's memory limit.
// Half of that share is reserved for small prepares.
func addSpillDecision(replica *replication.Replica, command []byte) []byte {
	maxPercent := uint32(50)
	if len(command) <= intents.DefaultLimits.SmallPrepareBytes {
		maxPercent = 100
	}
	if mvcc.CommandKind(command[0]) == mvcc.CommandPrepare && replica.GetMemoryPercent() >= maxPercent {
		// A message without strings always marshals.
		command, _ = proto.MarshalOptions{}.MarshalAppend(command, &storepb.PrepareRequest{MustSpill: true})
	}
	return command
}

func (s *server) getIntentMemoryPercent(pendingBytes int64) uint32 {
	percent := uint32(100 * (s.engine.IntentMemory.GetIntentBytes() + pendingBytes) / s.memory.getIntentBytes())
	if s.isMemoryScarce.Load() {
		return max(percent, scarceMemoryPercent)
	}
	return percent
}

// proposeAfterConditions logs w on another goroutine, unless too many writes wait.
func (s *server) proposeAfterConditions(w *write, request []byte, conditions writeConditions) {
	size := int64(len(request))
	if waitingBytes := s.waitingWriteBytes.Load(); waitingBytes > 0 && waitingBytes+size > s.memory.getWriteBufferBytes() {
		w.fail(replication.ErrOverloaded)
		return
	}
	s.waitingWriteBytes.Add(size)
	w.command = w.buildCommand(request)
	s.tasks.Go(func() {
		defer s.waitingWriteBytes.Add(-size)
		if err := s.waitAndPropose(w, conditions); err != nil {
			w.fail(err)
		}
	})
}

// waitAndPropose answers w unless it returns an error.
func (s *server) waitAndPropose(w *write, conditions writeConditions) (err error) {
	for start := time.Now(); conditions.yieldsToResolutions && w.group.IsResolving() && time.Since(start) < yieldTimeout; {
		time.Sleep(yieldPollInterval)
	}
	if conditions.deletion != nil {
		if err := s.drainIntents(w.group, conditions.deletion.Spans); err != nil {
			return err
		}
	}
	if conditions.needsInsertCheck {
		w.command, err = s.addInsertCheck(context.Background(), w.group, w.command)
		if err != nil {
			return err
		}
	}
	if !conditions.needsCapacity {
		s.proposeWrite(w)
		return nil
	}
	_, result, err := s.proposeBulk(context.Background(), w.replica, w.command, conditions.spaceUse)
	if err == nil {
		w.responder.Reply(result)
	}
	return err
}

// proposeBulk logs a large command once admitBulk allows it. After bulkWriteTimeout it returns replication.ErrOverloaded.
func (s *server) proposeBulk(ctx context.Context, replica *replication.Replica, command []byte, use spaceUse) (replication.Position, []byte, error) {
	leaveWindow, err := s.admitBulk(ctx, replica, command, use)
	if err != nil {
		return replication.Position{}, nil, err
	}
	defer leaveWindow()
	return replication.WaitForOutcome(ctx, func(done func(replication.Position, []byte, error)) { s.proposeAdmitted(replica, command, done, nil) })
}

// groupCapacity is what a *replication.Replica knows of the resources of its group.
type groupCapacity interface {
	GroupID() uint32
	IsLeader() bool
	GetMemoryPercent() uint32
	GetRoundTrip() time.Duration
	TakeCongestionReport() bool
	IsAtDiskReserve() bool
	GetHeadroomBytes() uint64
	AdmitDeletion(sizeBytes int) bool
}

// admitBulk waits until the window, compactions and the disks have capacity for command. Unless it fails, the caller
// calls leaveWindow once command has an outcome.
func (s *server) admitBulk(ctx context.Context, group groupCapacity, command []byte, use spaceUse) (leaveWindow func(), err error) {
	ctx, cancel := context.WithTimeout(ctx, bulkWriteTimeout-spaceTimeout)
	defer cancel()
	leaveWindow, err = s.enterWindow(ctx, group, command)
	if err != nil {
		return nil, replication.ErrOverloaded
	}
	if err := s.waitForDisks(ctx, group, len(command), use); err != nil {
		leaveWindow()
		return nil, err
	}
	return leaveWindow, nil
}

func (s *server) waitForDisks(ctx context.Context, group groupCapacity, sizeBytes int, use spaceUse) error {
	for {
		// This wait outlasts ctx. Commands that each reach the window just before their timeout would never learn that the disks are full.
		for startTime := time.Now(); use == addsData && group.IsAtDiskReserve(); time.Sleep(overloadRetryDelay) {
			if !s.waitsForSpace(sizeBytes, time.Since(startTime)) {
				return errQuorumAtDiskReserve
			}
		}
		if s.db.WaitForCapacity(ctx) != nil || ctx.Err() != nil {
			return replication.ErrOverloaded
		}
		hasSpace := use != addsData || !group.IsAtDiskReserve()
		if hasSpace && (use == usesNoSpace || !group.IsLeader() || s.admitRate(group, use, sizeBytes)) {
			break
		}
		time.Sleep(overloadRetryDelay)
	}
	if use == deletesOrLocks && !group.AdmitDeletion(sizeBytes) {
		return errQuorumAtDiskReserve
	}
	return nil
}
