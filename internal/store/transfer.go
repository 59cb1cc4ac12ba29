package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/base/version"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/replication"
	"ordex.invalid/ordex.git/internal/store/intents"
	"ordex.invalid/ordex.git/internal/store/locktable"
	"ordex.invalid/ordex.git/internal/store/merger"
	"ordex.invalid/ordex.git/internal/store/mvcc"
	"ordex.invalid/ordex.git/internal/store/reads"
)

const (
	// freezeTimeout is how long writers with intents in frozen spans get to finish, and abortTimeout how long
	// if they are then aborted.
	freezeTimeout      = time.Second
	abortTimeout       = 2 * time.Second
	freezePollInterval = 10 * time.Millisecond
	// longTransactionAge is the age from which a writer is not expected to finish during a freeze.
	longTransactionAge = 5 * time.Second
	// importTimeout bounds one import call, and importRetryTimeout all attempts at one request.
	importTimeout = 2 * bulkWriteTimeout
	// fileImportTimeout is added to both for a request with files, which are copied slowly beside queries.
	fileImportTimeout  = time.Minute
	importRetryTimeout = 3 * importTimeout
	importRetryDelay   = 20 * time.Millisecond
	// stepTimeout bounds a step at the source, and all attempts at a request of the remainder, since writers wait
	// for them. It covers an election.
	stepTimeout = 10 * time.Second
)

func (s *server) registerTransferHandlers() {
	transport.HandleProto(s.node, storepb.MethodTransfer, s.handleTransfer)
	transport.HandleProto(s.node, storepb.MethodImport, s.handleImport)
	transport.HandleProto(s.node, storepb.MethodAttach, s.handleAttach)
	transport.HandleProto(s.node, storepb.MethodMeasure, s.handleMeasure)
	transport.HandleProto(s.node, storepb.MethodReadChanges, s.handleReadChanges)
	transport.HandleProto(s.node, storepb.MethodScrub, s.handleScrub)
	transport.HandleProto(s.node, storepb.MethodErase, s.handleErase)
}

func (s *server) handleImport(ctx context.Context, request *storepb.ImportRequest) (*storepb.Outcome, error) {
	fetch := &storepb.FetchFilesRequest{Checksums: storepb.ListChecksums(request.Extents), SourceAddresses: append(request.PeerAddresses, request.SourceAddress)}
	request.PeerAddresses = nil
	return s.proposeWithFiles(ctx, request.Move.GetDestinationGroupId(), mvcc.GetImportKind(request), request, fetch), nil
}

func (s *server) handleMeasure(ctx context.Context, request *storepb.MeasureRequest) (*storepb.MeasureReply, error) {
	waitContext, cancel := context.WithTimeout(ctx, reads.WaitTimeout)
	defer cancel()
	if err := s.waitApplied(waitContext, request.GroupId, replication.Position{Term: request.RequiredTerm, Index: max(request.RequiredIndex, 1)}); err != nil {
		return nil, fmt.Errorf("store %d has no current replica of group %d: %w", s.identity.StoreID, request.GroupId, err)
	}
	return s.engine.GetGroup(request.GroupId).Measure(ctx, request)
}

// transfer copies a move's spans from a group that this store leads. It relies on nothing that an earlier
// transfer has done, since a re-formation of either group may have discarded any part of that.
type transfer struct {
	server  *server
	request *storepb.TransferRequest
	group   *mvcc.Group
	reply   *storepb.TransferReply
	// leaderIndex selects the destination address that last accepted a request.
	leaderIndex int
	sequence    mvcc.ImportSequence
}

// errRefused ends a transfer whose reply holds the refusal.
var errRefused = errors.New("a step of the move was refused")

func (s *server) handleTransfer(ctx context.Context, request *storepb.TransferRequest) (*storepb.TransferReply, error) {
	if request.Move == nil || len(request.DestinationAddresses) == 0 {
		return nil, errors.New("a transfer needs a move and destination addresses")
	}
	t := &transfer{server: s, request: request, reply: &storepb.TransferReply{}}
	if err := t.run(ctx); err != nil && !errors.Is(err, errRefused) {
		return nil, err
	}
	return t.reply, nil
}

func (t *transfer) run(ctx context.Context) error {
	move := t.request.Move
	if err := t.prepareAutomaticMove(ctx); err != nil {
		return err
	}
	if err := t.proposeStep(ctx, mvcc.CommandBeginExport); err != nil {
		return err
	}
	t.group = t.server.engine.GetGroup(move.SourceGroupId)
	send := func(request *storepb.ImportRequest) error { return t.sendImport(ctx, request) }
	if err := t.group.Export(ctx, move, false, send); err != nil {
		return err
	}
	if err := t.freeze(ctx); err != nil {
		return err
	}
	if err := t.group.Export(ctx, move, true, send); err != nil {
		return err
	}
	// The remainder is complete only if the replica was not re-formed before it was read.
	return t.proposeStep(ctx, mvcc.CommandFreeze)
}

// prepareAutomaticMove refuses spans whose freeze would time out, and settles the others. A store that is not the leader skips both.
func (t *transfer) prepareAutomaticMove(ctx context.Context) error {
	s, move := t.server, t.request.Move
	table, err := s.getLockTable(move.SourceGroupId)
	group := s.engine.GetGroup(move.SourceGroupId)
	if isLeader := err == nil && group != nil; !isLeader || t.request.AbortUndecided {
		return nil
	}
	isLongRunning := func(owner *intents.Transaction) bool { return time.Since(owner.FirstSeen) >= longTransactionAge }
	// An owner that an error hides still blocks the freeze.
	owners, _ := group.FindOwners(move.Spans)
	if len(table.ListOwners(longTransactionAge, move.Spans)) > 0 || slices.ContainsFunc(owners, isLongRunning) {
		t.reply.Source = &storepb.Outcome{Code: storepb.Code_CODE_BLOCKED, Message: "a long transaction has intents in the spans"}
		return errRefused
	}
	for _, span := range move.Spans {
		_ = merger.SettleSpan(ctx, group, span, s.config.Merger, s.canMerge) // The move copies whatever remains in the delta.
	}
	return nil
}

// proposeStep logs a step at the source, and keeps its outcome in the reply.
func (t *transfer) proposeStep(ctx context.Context, kind mvcc.CommandKind) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	outcome, err := t.server.proposeMoveStep(ctx, kind, t.request.Move)
	if err != nil {
		outcome = buildRedirection(err)
	}
	return replaceOutcome(&t.reply.Source, outcome)
}

// proposeMoveStep makes a freeze wait for the transactions that have locks in the leader's memory, too.
func (s *server) proposeMoveStep(ctx context.Context, kind mvcc.CommandKind, move *storepb.Move) (*storepb.Outcome, error) {
	if kind != mvcc.CommandFreeze {
		return s.propose(ctx, move.SourceGroupId, kind, move)
	}
	table, err := s.getLockTable(move.SourceGroupId)
	if err != nil {
		return nil, err
	}
	endFreeze := table.PrepareFreeze(move)
	outcome, err := s.propose(ctx, move.SourceGroupId, kind, move)
	endFreeze(err == nil && outcome.Code == storepb.Code_CODE_OK)
	if err == nil && outcome.Term != table.GetTerm() {
		return nil, locktable.ErrUnavailable
	}
	return outcome, err
}

// replaceOutcome stores the next outcome of a group. A change of epoch fails the transfer, since it
// may have discarded earlier steps (I11).
func replaceOutcome(previous **storepb.Outcome, next *storepb.Outcome) error {
	if (*previous).GetIndex() != 0 && next.Index != 0 && getEpoch(*previous) != getEpoch(next) {
		return errors.New("a group was re-formed during the transfer")
	}
	*previous = next
	if next.Code != storepb.Code_CODE_OK {
		return errRefused
	}
	return nil
}

func getEpoch(outcome *storepb.Outcome) uint32 {
	return replication.Position{Term: outcome.Term}.Epoch()
}

// freeze returns once the spans are frozen and have no intent.
func (t *transfer) freeze(ctx context.Context) error {
	deadline := time.Now().Add(freezeTimeout)
	if t.request.AbortUndecided {
		deadline = time.Now().Add(abortTimeout)
	}
	for {
		err := t.proposeStep(ctx, mvcc.CommandFreeze)
		isLate := time.Now().After(deadline)
		if !errors.Is(err, errRefused) || t.reply.Source.Code != storepb.Code_CODE_BLOCKED || isLate && !t.request.AbortUndecided {
			return err
		}
		time.Sleep(freezePollInterval)
		if err := t.server.resolveDecided(ctx, t.group.ID(), t.reply.Source.Blockers, !isLate); err != nil {
			return err
		}
	}
}

// listPeerAddresses returns the source's responsive followers. The groups of a copyset have one leader, which would otherwise send everything.
func (t *transfer) listPeerAddresses() (addresses []string) {
	replica := t.server.host.GetReplica(t.group.ID())
	if replica == nil || t.server.node.GetClusterVersion() < version.Sale {
		return nil
	}
	_, members := replica.AppendMembers(nil)
	for _, member := range members {
		if member.IsResponsive && member.Node.ID != t.server.identity.StoreID {
			addresses = append(addresses, member.Node.Address)
		}
	}
	return addresses
}

// sendImport tries the destination's stores in turn until one of them leads the group.
func (t *transfer) sendImport(ctx context.Context, request *storepb.ImportRequest) error {
	var copyTimeout time.Duration
	if len(request.Extents) > 0 {
		copyTimeout = fileImportTimeout
	}
	retryTimeout := importRetryTimeout + copyTimeout
	if request.IsRemainder {
		retryTimeout = stepTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, retryTimeout)
	defer cancel()
	t.sequence.Append(request)
	request.SourceAddress, request.PeerAddresses = t.server.node.Address(), t.listPeerAddresses()
	addresses := t.request.DestinationAddresses
	for ; ; t.leaderIndex = (t.leaderIndex + 1) % len(addresses) {
		outcome := &storepb.Outcome{}
		callContext, cancel := context.WithTimeout(ctx, importTimeout+copyTimeout)
		peer := t.server.node.GetPeer(addresses[t.leaderIndex], transport.ClassBulk)
		err := peer.CallWithRelays(callContext, storepb.MethodImport, request, outcome, func(context.Context) []string { return addresses })
		cancel()
		if err == nil && outcome.Code != storepb.Code_CODE_NOT_LEADER {
			t.reply.CopiedBytes += uint64(len(request.Versions))
			return replaceOutcome(&t.reply.Destination, outcome)
		}
		if wait.Sleep(ctx, importRetryDelay) != nil {
			return fmt.Errorf("no leader of group %d accepted an import: %s: %w", request.Move.DestinationGroupId, outcome.Message, errors.Join(err, ctx.Err()))
		}
	}
}
