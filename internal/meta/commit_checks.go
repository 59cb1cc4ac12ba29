package meta

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/base/version"
	"ordex.invalid/ordex.git/internal/meta/state"
)

// Below version.Integrity the log checks neither the users of sequences nor implicit names, since members of both builds must reach
// the same state. The leader checks them before it proposes a commit, and logs an abort ahead of one that fails.

// checkedCommits orders those checks with the proposals.
type checkedCommits struct {
	// mutex is held from the check of a request until it is proposed.
	mutex         sync.Mutex
	nameProposals []nameProposal
}

// nameProposal has the entries of a proposed commit that adds names, which the applied catalog may still lack.
type nameProposal struct {
	entries    []*metapb.Table
	isFinished *atomic.Bool
}

func (s *server) checksCommitsAtLeader() bool { return s.node.GetClusterVersion() < version.Integrity }

func (s *server) handleCommit(encoded []byte, responder transport.Responder) {
	leader := s.leader.Load()
	if leader == nil || !s.checksCommitsAtLeader() {
		s.logRequest(metapb.MethodCommit, encoded, responder.Reply)
		return
	}
	request := &metapb.CommitRequest{}
	if err := proto.Unmarshal(encoded, request); err != nil {
		responder.Reply(metapb.EncodeReply(nil, err))
		return
	}
	leader.logCheckedCommits(request, encoded, responder)
}

// logCheckedCommits is logRequest for encoded, the wire format of request. It does not block.
func (l *leader) logCheckedCommits(request *metapb.CommitRequest, encoded []byte, responder transport.Responder) {
	checked := &l.checkedCommits
	checked.mutex.Lock()
	defer checked.mutex.Unlock()
	// This precedes the read of the catalog, which then has the entries of the removed proposals.
	checked.nameProposals = slices.DeleteFunc(checked.nameProposals, func(proposal nameProposal) bool { return proposal.isFinished.Load() })
	proposals, isFinished := checked.nameProposals, &atomic.Bool{}
	var refused []*metapb.TransactionRef
	for _, commit := range request.Commits {
		if (l.mayMissSequenceReset(commit) || l.takesImplicitName(commit.CatalogChange, proposals)) && l.isPending(commit.Transaction) {
			refused = append(refused, commit.Transaction)
		} else if len(commit.CatalogChange.GetLeaderCheckedNames()) > 0 {
			proposals = append(proposals, nameProposal{state.ListStoredEntries(commit.CatalogChange), isFinished})
		}
	}
	if len(refused) > 0 {
		go l.abortAndLogCommits(refused, request, slices.Clone(encoded), responder)
		return
	}
	checked.nameProposals = proposals
	l.logRequest(metapb.MethodCommit, encoded, func(result []byte) {
		isFinished.Store(true)
		responder.Reply(result)
	})
}

// abortAndLogCommits answers each of refused with its logged outcome, which is that of any earlier attempt.
func (l *leader) abortAndLogCommits(refused []*metapb.TransactionRef, request *metapb.CommitRequest, encoded []byte, responder transport.Responder) {
	if err := l.propose(context.Background(), metapb.MethodAbort, &metapb.AbortRequest{Transactions: refused}, nil); err != nil {
		responder.Reply(metapb.EncodeReply(nil, err))
		return
	}
	l.logCheckedCommits(request, encoded, responder)
}

func (l *leader) isPending(transaction *metapb.TransactionRef) bool {
	return transaction != nil && l.machine.GetStatuses([]*metapb.TransactionRef{transaction}).Statuses[0].Decision == metapb.Decision_DECISION_PENDING
}

// mayMissSequenceReset reports whether a list of the users of a locked sequence may have lacked the transaction since its gateway's check.
func (l *leader) mayMissSequenceReset(commit *metapb.Commit) bool {
	check := commit.SequenceCheck
	return check != nil && !l.gateways.isRegistered(commit.Transaction.GetGatewayId(), check.RegistrationId) &&
		check.CatalogVersion != l.machine.GetView().Catalog.Version
}

func (l *leader) takesImplicitName(change *metapb.CatalogChange, proposals []nameProposal) bool {
	if len(change.GetLeaderCheckedNames()) == 0 {
		return false
	}
	entries := slices.Clip(l.machine.GetView().Catalog.Tables)
	for _, proposal := range proposals {
		entries = append(entries, proposal.entries...)
	}
	return state.IsImplicitNameTaken(entries, change)
}

// waitForCheckedCommits returns when the commits that have passed their checks are applied. A list of a sequence's users may lack their gateways.
func (l *leader) waitForCheckedCommits(ctx context.Context) error {
	if !l.checksCommitsAtLeader() {
		return nil
	}
	l.checkedCommits.mutex.Lock()
	l.checkedCommits.mutex.Unlock() //nolint:gocritic,staticcheck // It only waits for the current holder's proposal.
	return l.propose(ctx, metapb.MethodAbort, &metapb.AbortRequest{}, nil)
}
