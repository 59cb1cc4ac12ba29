package mvcc

import (
	"bytes"

	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/store/disk"
	"ordex.invalid/ordex.git/internal/store/layout"
)

// Inspect adds the applied state, and the first key of each of spans, to reply.
func (g *Group) Inspect(spans []*storepb.Span, reply *storepb.InspectReply) error {
	var delta disk.Cursor
	view, _ := g.openView(&delta)
	defer delta.Close()
	defer view.Release()
	if view.IsCleared() {
		return ErrNotApplied
	}
	// The group had logged the prepares of all earlier commits before it logged any of these timestamps.
	reply.NewestTimestamp = max(g.GetNewestTimestamp(), view.GCWatermark, view.MinRouteVersion)
	reply.ResolvedTimestamp, reply.MinRouteVersion = reply.NewestTimestamp, view.MinRouteVersion
	reply.Destinations, reply.HasMinRouteVersion = view.state.Destinations, true
	_, transactions := g.ListTransactions()
	for _, transaction := range transactions {
		reply.NewestTimestamp = max(reply.NewestTimestamp, transaction.Record.Snapshot)
		reply.ResolvedTimestamp = min(reply.ResolvedTimestamp, transaction.GetUncommittedThrough())
	}
	for _, state := range view.state.Moves {
		reply.UnfinishedMoves = append(reply.UnfinishedMoves, state.Move)
	}
	var cursor layout.Cursor
	cursor.Reset(view.List, &delta, g.getSpace(spaceVersions))
	for _, span := range spans {
		if err := checkSpan(span.Start, span.End); err != nil {
			return err
		}
		var firstKey []byte
		cursor.Scan(span.Start, span.End, disk.MaxTimestamp, false, func(entry layout.Entry) bool {
			if entry.IsLive {
				firstKey = bytes.Clone(entry.Key)
			}
			return !entry.IsLive
		})
		reply.FirstKeys = append(reply.FirstKeys, firstKey)
	}
	return cursor.Err()
}

// DecodeSwitchedMove returns the request if a command of groupID gives keys to another group, and otherwise nil.
func DecodeSwitchedMove(groupID uint32, command []byte) *storepb.FinishMoveRequest {
	request := &storepb.FinishMoveRequest{}
	if len(command) == 0 || CommandKind(command[0]) != CommandFinishMove || proto.Unmarshal(command[1:], request) != nil ||
		request.Move.GetSourceGroupId() != groupID || request.Move.DestinationGroupId == 0 || request.SwitchTimestamp == 0 {
		return nil
	}
	return request
}

// recoverGroup stands for the lost steps that would have finished moves and deleted dropped indexes. A late copy of
// request does nothing, since the group may own its spans by then.
func (c *command) recoverGroup(request *storepb.RecoverRequest) *storepb.Outcome {
	for _, span := range request.UnownedSpans {
		if !isValidSpan(span.Start, span.End) {
			return refuseInvalid("an unowned span is empty or too long")
		}
	}
	if request.Timestamp <= c.group.state.RecoveryTimestamp {
		return nil
	}
	c.raiseWatermark(&storepb.CollectGarbageRequest{GcWatermark: request.Timestamp})
	state := c.editState()
	state.RecoveryTimestamp, state.Moves, state.Destinations = request.Timestamp, nil, nil
	state.MinRouteVersion = max(state.MinRouteVersion, request.Timestamp)
	state.MinActiveMoveId = max(state.MinActiveMoveId, request.MinMoveId)
	c.deleteRecords(spaceRemainder, appendUint64s(nil, 0), appendUint64s(nil, request.MinMoveId))
	for _, span := range request.UnownedSpans {
		c.clearSpan(span)
	}
	return nil
}
