package locktable

import (
	"maps"
	"slices"
	"time"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/data/escrow"
)

// maxOvertakingTime is how long later updates in its own direction may pass an uncertain request.
const maxOvertakingTime = time.Second

// escrowTurn is the earliest uncertain request of a key, at its last poll. Later ones that would prolong its wait yield to it until drainDeadline.
// It outlasts the key's locks, since the request needs it most when those have ended.
type escrowTurn struct {
	transactionID uint64
	startTime     int64
	update        *escrow.Update
	// holderIDs has the transactions that it waits for. They exclude it if isExcluded, and otherwise decide its bounds.
	holderIDs               []uint64
	isExcluded              bool
	pollTime, drainDeadline time.Time
}

// precedes reports whether w, which may be nil, still waits and is earlier than startTime.
func (w *escrowTurn) precedes(startTime int64) bool {
	return w != nil && !w.isAbandoned() && w.startTime < startTime
}

func (w *escrowTurn) isAbandoned() bool { return time.Since(w.pollTime) >= positionTimeout }

// recordTurnLocked follows an uncertain verdict. The holders count as idle as in mustYield.
func (e *escrowAcquisition) recordTurnLocked() {
	t, isExcluded := e.table, len(e.excludingIDs) > 0
	previous := t.escrowTurns[string(e.write.Key)]
	if previous.precedes(e.StartTime) || !isExcluded && time.Since(time.Unix(0, e.StartTime)) < maxOvertakingTime {
		return
	}
	if previous == nil {
		maps.DeleteFunc(t.escrowTurns, func(_ string, turn *escrowTurn) bool { return turn.isAbandoned() })
	}
	holderIDs := slices.Clone(e.excludingIDs)
	if !isExcluded {
		for _, h := range t.listHolders(e.write.Key) {
			if h.kind == storepb.LockEscrow && h.transaction.Id != e.Transaction.Id {
				holderIDs = append(holderIDs, h.transaction.Id)
			}
		}
	}
	oldestTime := time.Now()
	for _, id := range holderIDs {
		if o := t.owners[id]; o == nil {
			// An earlier leader has admitted its prepare.
			oldestTime = time.Time{}
		} else if o.firstSeen.Before(oldestTime) {
			oldestTime = o.firstSeen
		}
	}
	t.escrowTurns[string(e.write.Key)] = &escrowTurn{
		e.Transaction.Id, e.StartTime, e.update, holderIDs, isExcluded, time.Now(), oldestTime.Add(computeDrainTime(e.StartTime)),
	}
	e.hasTurn = true
}

// mustYieldToTurnLocked keeps a stream of assignments from starving a reader of their field, and the reverse. It does
// the same for an update that needs the units of a stream that rolls back.
func (e *escrowAcquisition) mustYieldToTurnLocked() bool {
	turn := e.table.escrowTurns[string(e.write.Key)]
	if turn != nil && turn.transactionID == e.Transaction.Id {
		e.hasTurn = true
		return false
	}
	return turn.precedes(e.StartTime) && time.Now().Before(turn.drainDeadline) && !slices.Contains(turn.holderIDs, e.Transaction.Id) &&
		(e.update.Excludes(turn.update) || !turn.isExcluded && e.update.CompetesWith(turn.update))
}

// endTurn follows a request that its gateway will not repeat.
func (e *escrowAcquisition) endTurn() {
	e.table.mutex.Lock()
	defer e.table.mutex.Unlock()
	if turn := e.table.escrowTurns[string(e.write.Key)]; turn != nil && turn.transactionID == e.Transaction.Id {
		delete(e.table.escrowTurns, string(e.write.Key))
	}
}
