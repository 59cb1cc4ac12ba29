package locktable

import (
	"slices"
	"time"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/data/escrow"
)

// Of the updates that oppose uncertain requests, the first passes. Further ones wait until those have their answer,
// or for the rest of opposingHoldTime, and then pass for as long again.
const opposingHoldTime = time.Second

// maxEarlyHolderCount bounds the refusals of a wait's first, short requests. Later ones show all holders to the search for deadlocks.
const maxEarlyHolderCount = 8

// uncertainWaits describes the escrow requests that wait for the outcomes of a key's holders, as at a sell-out.
type uncertainWaits struct {
	// summary, made at summaryTime, only tells them to go on waiting.
	summary     *escrowSummary
	summaryTime time.Time
	// update is that of the last poll, at pollTime.
	update   *escrow.Update
	pollTime time.Time
	// holdStartTime is when the first opposing update passed them, in the transaction with passedID.
	holdStartTime time.Time
	passedID      uint64
}

// findUnheldKeyLocked returns nil if the request's key has no lock, or one of its own transaction.
func (e *escrowAcquisition) findUnheldKeyLocked() *lockedKey {
	locked := e.table.keys[string(e.write.Key)]
	if o := e.table.owners[e.Transaction.Id]; o != nil && slices.Contains(o.keys, locked) {
		return nil
	}
	return locked
}

// checkUncertaintyLocked returns a refusal while the update depends on other transactions. Hundreds of requests wait for hundreds
// of holders at a sell-out, so they share one summary, and only the last refusal of each lists the holders.
func (e *escrowAcquisition) checkUncertaintyLocked() *storepb.Outcome {
	waits := &uncertainWaits{}
	if locked := e.findUnheldKeyLocked(); locked != nil && locked.uncertain != nil {
		waits = locked.uncertain
	} else if locked != nil {
		locked.uncertain = waits
	}
	isUncertain := func() bool { return waits.summary != nil && waits.summary.Admit(e.update) == escrow.Uncertain }
	if e.isLastPoll || len(e.excludingIDs) > 0 || time.Since(waits.summaryTime) >= maxEscrowPollInterval || !isUncertain() {
		waits.summary, _ = e.summarizeLocked()
		waits.summaryTime = time.Now()
	}
	if !isUncertain() {
		return nil
	}
	waits.update, waits.pollTime = e.update, time.Now()
	e.recordTurnLocked()
	if !e.isLastPoll {
		return e.newRefusal(nil)
	}
	holders := append(e.table.listHolders(e.write.Key), e.spilledHolders...)
	if len(e.excludingIDs) > 0 {
		// No outcome of another holder ends this wait.
		holders = slices.DeleteFunc(holders, func(h holder) bool { return !slices.Contains(e.excludingIDs, h.transaction.Id) })
	}
	if time.Duration(e.WaitMilliseconds)*time.Millisecond < maxWait/2 {
		holders = holders[:min(len(holders), maxEarlyHolderCount)]
	}
	return e.newRefusal(holders)
}

// mustYieldToUncertainLocked ends a sell-out beside a stream of refunds. Each refund lets one more checkout reserve, so the others
// would stay uncertain for as long as the stream lasts.
func (e *escrowAcquisition) mustYieldToUncertainLocked() bool {
	locked := e.findUnheldKeyLocked()
	if locked == nil || locked.uncertain == nil {
		return false
	}
	waits := locked.uncertain
	if time.Since(waits.pollTime) >= requeueTimeout || !e.update.Opposes(waits.update) {
		return false
	}
	elapsed := time.Since(waits.holdStartTime)
	if elapsed >= 2*opposingHoldTime {
		waits.holdStartTime, waits.passedID = time.Now(), e.Transaction.Id
	}
	return elapsed < opposingHoldTime && e.Transaction.Id != waits.passedID
}
