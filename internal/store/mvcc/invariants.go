package mvcc

import (
	"ordex.invalid/ordex.git/internal/api/readwire"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/invariant"
)

// assertSameOutcome compares the outcome of the command with that on other replicas and before restarts, although each
// has its own files and checkpoints.
func (c *command) assertSameOutcome(outcome *storepb.Outcome) {
	fact := invariant.Fact{Kind: "outcome at group, term and index", IDs: [3]uint64{uint64(c.group.id), c.position.Term, c.position.Index}}
	invariant.CheckAgreement("I19", fact, outcome.GetCode())
}

// assertNotDrained requires that no version is written to a move's keys once its freeze has succeeded.
func assertNotDrained(move *storepb.MoveState, key []byte) {
	invariant.Check(!move.IsFrozen || len(move.DrainingIds) > 0, "I9", "the key %x gets a version after the freeze of %v", key, move)
}

// assertSwitchable requires that the source of a switched move is frozen and has no intents in its spans.
func (c *command) assertSwitchable(move *storepb.Move) {
	state := findMoveByID(c.group.state, move.Id)
	owners := c.group.intents.FindOwners(move.Spans, c.getCursor(), &c.group.engine.limits)
	invariant.Check(state.GetIsFrozen() && len(owners) == 0, "I8", "the move %v is switched in the state %v, with the intents of %d transactions", move, state, len(owners))
}

// assertReadable compares an accepted read with what meta, and not the request, says that its route requires.
func (v *View) assertReadable(header *readwire.Header) {
	invariant.Check(header.RouteVersion >= header.Timestamp, "I2", "a read at timestamp %d has the route version %d", header.Timestamp, header.RouteVersion)
	applied, requiredIndex := v.group.GetAppliedPosition(), invariant.Get(invariant.RequiredIndex(v.group.id), header.RouteVersion)
	invariant.Check(applied.Index >= requiredIndex || v != v.group.view.Load(), "I3",
		"group %d answers at position %v, but the route version %d requires index %d", v.group.id, applied, header.RouteVersion, requiredIndex)
}
