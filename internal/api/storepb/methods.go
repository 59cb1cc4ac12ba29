// Package storepb defines the write and control requests of a store. Package readwire defines reads.
package storepb

import "ordex.invalid/ordex.git/internal/base/transport"

// Calls that go to the leader of a group. Each is answered with an Outcome.
const (
	MethodPrepare transport.Method = 82  // PrepareRequest
	MethodResolve transport.Method = 83  // ResolveRequest
	MethodUndo    transport.Method = 120 // UndoRequest
	MethodAcquire transport.Method = 130 // AcquireRequest
)

// MethodDecisions is a message to the leader of a group: ResolveRequest. The leader takes all steps of the
// resolution. Any other replica drops it, which leaves the intents to the group's sweeper.
const MethodDecisions transport.Method = 84

// Control calls.
const (
	MethodTransfer   transport.Method = 85 // TransferRequest to the source's leader; TransferReply
	MethodFinishMove transport.Method = 86 // FinishMoveRequest to a leader; Outcome
	MethodMeasure    transport.Method = 87 // MeasureRequest to any replica; MeasureReply
)

// MethodImport goes from the source of a move to the destination's leader: ImportRequest; Outcome.
const MethodImport transport.Method = 89

// The calls of a recovery, from cluster version 4 on.
const (
	MethodInspect transport.Method = 186 // InspectRequest to any store; InspectReply
	MethodRecover transport.Method = 187 // RecoverRequest to a leader; Outcome
)
