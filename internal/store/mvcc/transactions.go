package mvcc

import (
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/replication"
	"ordex.invalid/ordex.git/internal/store/intents"
)

// ListTransactions returns the applied position, and at least the transactions with intents at it that
// were not undone since.
func (g *Group) ListTransactions() (replication.Position, []*intents.Transaction) {
	// The lock keeps a later entry from publishing, and so from removing resolved intents.
	g.publishMutex.Lock()
	defer g.publishMutex.Unlock()
	return g.GetAppliedPosition(), g.intents.ListTransactions()
}

// ListUndecided returns up to limit transactions, of any group, that may need a status at timestamp.
func (e *Engine) ListUndecided(timestamp uint64, limit int) (transactions []*intents.Transaction) {
	for _, group := range e.ListGroups() {
		transactions = group.intents.AppendUndecided(transactions, timestamp, limit)
	}
	return transactions
}

// EstimatePendingBytes returns the disk space that the intents of all groups will still take.
func (e *Engine) EstimatePendingBytes() (pendingBytes uint64) {
	for _, group := range e.ListGroups() {
		groupBytes := group.intents.EstimatePendingBytes(e.db)
		// The change log repeats each version.
		if group.view.Load().state.Capture.GetIsEnabled() {
			groupBytes *= 2
		}
		pendingBytes += groupBytes
	}
	return pendingBytes
}

// GetResolveKind returns the kind with which to log a ResolveRequest now.
func (g *Group) GetResolveKind() CommandKind {
	if g != nil && g.intents.HasSpilled() {
		return CommandResolveInKeyOrder
	}
	return CommandResolve
}

// EncodeResolve returns the command with which to log request now. It sets request.InSteps.
func (g *Group) EncodeResolve(request *storepb.ResolveRequest) []byte {
	request.InSteps = g == nil || g.intents.MayResolveInSteps()
	return EncodeCommand(g.GetResolveKind(), request)
}

// IsResolving reports whether the last resolve command left intents of a decided transaction.
func (g *Group) IsResolving() bool { return g.intents.IsResolving() }

// HasLargePrepares reports whether resolving all intents may take more than one command.
func (g *Group) HasLargePrepares() bool { return g.intents.HasLargePrepares() }

// IsApplySlow implements replication.BulkStateMachine: a resolution of a few bytes can write many keys.
func (g *Group) IsApplySlow() bool { return g.HasLargePrepares() }
