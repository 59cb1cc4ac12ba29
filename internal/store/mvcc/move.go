package mvcc

import (
	"bytes"
	"errors"
	"slices"
	"sort"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/invariant"
	"ordex.invalid/ordex.git/internal/store/disk"
	"ordex.invalid/ordex.git/internal/store/intents"
	"ordex.invalid/ordex.git/internal/store/layout"
)

// findSpanAtOrAfter returns the first of the sorted spans that ends after key, or nil.
func findSpanAtOrAfter(spans []*storepb.Span, key []byte) *storepb.Span {
	index := sort.Search(len(spans), func(index int) bool { return bytes.Compare(key, spans[index].End) < 0 })
	if index == len(spans) {
		return nil
	}
	return spans[index]
}

// ContainsKey reports whether key is in one of the sorted spans.
func ContainsKey(spans []*storepb.Span, key []byte) bool {
	span := findSpanAtOrAfter(spans, key)
	return span != nil && bytes.Compare(span.Start, key) <= 0
}

func overlaps(spans []*storepb.Span, start, end []byte) bool {
	span := findSpanAtOrAfter(spans, start)
	return span != nil && bytes.Compare(span.Start, end) < 0
}

// findMove returns the unfinished move that includes key, or nil.
func findMove(state *storepb.GroupState, key []byte) *storepb.MoveState {
	for _, move := range state.Moves {
		if ContainsKey(move.Move.Spans, key) {
			return move
		}
	}
	return nil
}

// findMoveByID returns the unfinished move with that ID, or nil.
func findMoveByID(state *storepb.GroupState, id uint64) *storepb.MoveState {
	for _, move := range state.Moves {
		if move.Move.Id == id {
			return move
		}
	}
	return nil
}

func isValidSpan(start, end []byte) bool {
	return len(start) <= disk.MaxKeyBytes && len(end) <= disk.MaxKeyBytes && bytes.Compare(start, end) < 0
}

// checkMove refuses a malformed move, one in which this group is not groupID, and a finished one (I8).
func (c *command) checkMove(move *storepb.Move, groupID uint32) *storepb.Outcome {
	if move.GetId() == 0 || groupID != c.group.id || move.SourceGroupId == move.DestinationGroupId {
		return refuseInvalid("the move has no ID or names the wrong groups")
	}
	var previousEnd []byte
	for _, span := range move.Spans {
		if !isValidSpan(span.Start, span.End) || bytes.Compare(span.Start, previousEnd) < 0 {
			return refuseInvalid("the spans of the move are not sorted, disjoint and non-empty")
		}
		previousEnd = span.End
	}
	state := c.group.state
	if findMoveByID(state, move.Id) == nil && (move.Id < state.MinActiveMoveId || slices.Contains(state.FinishedMoveIds, move.Id)) {
		return refuse(storepb.Code_CODE_STALE_MOVE, nil)
	}
	return nil
}

func (c *command) beginMove(move *storepb.Move, viewID uint64) {
	if findMoveByID(c.group.state, move.Id) == nil {
		state := c.editState()
		state.Moves = append(state.Moves, &storepb.MoveState{Move: move, ViewId: viewID})
		for _, span := range move.Spans {
			c.group.cancelMerge(layout.Extent{Start: span.Start, End: span.End})
		}
	}
}

// beginExport makes every later version in the spans part of the remainder (I9). A move has one transfer.
func (c *command) beginExport(move *storepb.Move) *storepb.Outcome {
	if refusal := c.checkMove(move, move.SourceGroupId); refusal != nil {
		return refusal
	}
	if findMoveByID(c.group.state, move.Id) != nil {
		return refuseStaleMove("an earlier transfer has begun the export")
	}
	c.beginMove(move, 0)
	return nil
}

func refuseStaleMove(message string) *storepb.Outcome {
	return &storepb.Outcome{Code: storepb.Code_CODE_STALE_MOVE, Message: message}
}

// freeze closes the spans to all transactions that have no intent or logged lock there. It succeeds once none
// has, and nothing is written there afterwards. Until then it reports the others as blockers.
func (c *command) freeze(move *storepb.Move) *storepb.Outcome {
	if findMoveByID(c.group.state, move.Id) == nil {
		return refuse(storepb.Code_CODE_STALE_MOVE, nil)
	}
	state := findMoveByID(c.editState(), move.Id)
	state.IsFrozen, state.DrainingIds = true, nil
	var refusal *storepb.Outcome
	for _, owner := range c.group.intents.FindOwners(state.Move.Spans, c.getCursor(), &c.group.engine.limits) {
		state.DrainingIds = append(state.DrainingIds, owner.Record.Id)
		refusal = intents.AddBlocker(refusal, owner.Record)
	}
	for _, owner := range c.group.intents.ListLoggedLocks() {
		for lock, rest, err := storepb.NextWrite(owner.Locks); err == nil; lock, rest, err = storepb.NextWrite(rest) {
			if ContainsKey(state.Move.Spans, lock.Key) && !slices.Contains(state.DrainingIds, owner.Transaction.Id) {
				state.DrainingIds = append(state.DrainingIds, owner.Transaction.Id)
				refusal = intents.AddBlocker(refusal, owner.Transaction)
			}
		}
	}
	return refusal
}

// FindOwners returns the transactions that have intents in spans.
func (g *Group) FindOwners(spans []*storepb.Span) ([]*intents.Transaction, error) {
	var cursor disk.Cursor
	cursor.Open(g.engine.db, disk.ReadView)
	defer cursor.Close()
	owners := g.intents.FindOwners(spans, &cursor, &g.engine.limits)
	// A halted group has dropped the intents in its memory.
	return owners, errors.Join(cursor.Err(), g.checkHalted())
}

// finishMove follows meta's decision. It also deletes dropped indexes, which are switched moves
// without a destination. The leader resolves the intents in those before it logs the command.
func (c *command) finishMove(request *storepb.FinishMoveRequest) *storepb.Outcome {
	group, move := c.group, request.Move
	isSource, isSwitched := move.GetSourceGroupId() == group.id, request.SwitchTimestamp != 0
	groupID := move.GetDestinationGroupId()
	if isSource {
		groupID = group.id
	}
	if refusal := c.checkMove(move, groupID); refusal.GetCode() == storepb.Code_CODE_STALE_MOVE {
		return nil
	} else if refusal != nil {
		return refusal
	}
	if invariant.IsShared() && isSource && isSwitched && move.DestinationGroupId != 0 {
		c.assertSwitchable(move)
	}
	hasBegun := findMoveByID(group.state, move.Id) != nil
	state := c.editState()
	state.Moves = slices.DeleteFunc(state.Moves, func(other *storepb.MoveState) bool { return other.Move.Id == move.Id })
	state.MinActiveMoveId = max(state.MinActiveMoveId, move.MinActiveId)
	state.FinishedMoveIds = slices.DeleteFunc(append(state.FinishedMoveIds, move.Id),
		func(id uint64) bool { return id < state.MinActiveMoveId })

	if isSource && hasBegun {
		c.deleteRecords(spaceRemainder, appendUint64s(nil, move.Id), appendUint64s(nil, move.Id+1))
	}
	if isSource && isSwitched {
		state.MinRouteVersion = max(state.MinRouteVersion, request.SwitchTimestamp)
	}
	if destination := request.Destination; isSource && destination != nil {
		state.Destinations = append(slices.DeleteFunc(state.Destinations, func(other *storepb.Destination) bool { return other.GroupId == destination.GroupId }), destination)
	}
	if isSource && isSwitched || !isSource && !isSwitched && hasBegun {
		for _, span := range move.Spans {
			c.clearSpan(span)
		}
	}
	return nil
}
