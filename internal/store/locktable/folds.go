package locktable

import (
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/store/intents"
)

// StatusFetcher asks meta for the statuses of transactions at timestamp, and records them. It may fail silently.
type StatusFetcher func(transactions []*intents.Transaction, timestamp uint64)

// queueFolds returns the commits whose escrow updates can become versions, and queues their resolutions. It starts to fetch
// the statuses that the others wait for. Each plan starts from the applied state, so it repeats those of lost proposals.
func (t *Table) queueFolds() []*storepb.Resolution {
	if t.isClosed {
		return nil
	}
	plan := t.group.GetIntents().PlanFolds()
	for _, resolutions := range [...][]*storepb.Resolution{plan.Aborts, plan.Folds} {
		for _, resolution := range resolutions {
			t.unloggedResolutions[resolution.TransactionId] = max(t.unloggedResolutions[resolution.TransactionId], resolution.CommitTimestamp)
		}
	}
	if t.hasDelayedFolds = plan.DelayedTimestamp != 0; t.hasDelayedFolds && !t.isFetchingStatuses {
		t.isFetchingStatuses = true
		go t.foldAfterStatuses(plan)
	}
	return plan.Folds
}

func (t *Table) foldAfterStatuses(plan intents.FoldPlan) {
	t.fetchStatuses(plan.Undecided, plan.DelayedTimestamp)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.logResolutions()
	if t.isFetchingStatuses = false; t.hasDelayedFolds {
		t.scheduleResolutions()
	}
}
