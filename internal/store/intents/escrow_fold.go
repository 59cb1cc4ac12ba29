package intents

import (
	"cmp"
	"math"
	"slices"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/invariant"
	"ordex.invalid/ordex.git/internal/data/escrow"
)

// FoldPlan says which escrow updates can become versions. Each version includes all earlier commits of its row, so an update
// has to wait until no other can have committed before it.
type FoldPlan struct {
	// Folds are in commit order. Aborts are the other transactions whose updates can be resolved.
	Folds, Aborts []*storepb.Resolution
	// The commits up to DelayedTimestamp, unless that is 0, wait for a status of each of Undecided at that timestamp.
	DelayedTimestamp uint64
	Undecided        []*Transaction
}

// PlanFolds is valid at a replica that has applied every acknowledged prepare, as the leader of the current term has.
func (t *Table) PlanFolds() (plan FoldPlan) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	type commit struct {
		timestamp uint64
		*escrowUpdate
	}
	var commits []commit
	// limits has, for each row, a timestamp up to which all its commits are known and can be folded.
	limits := map[*escrowRow]uint64{}
	for _, row := range t.escrow.byKey {
		limit := uint64(math.MaxUint64)
		for _, update := range row.updates {
			// The status is read first, since it may turn into a commit at any time.
			owner, status := update.owner, cmp.Or(update.owner.status.Load(), &Status{})
			switch timestamp, isDecided := owner.GetDecision(); {
			case !isDecided:
				limit = min(limit, max(owner.Record.Snapshot, status.InvisibleThrough))
			case timestamp == 0:
				plan.Aborts = append(plan.Aborts, &storepb.Resolution{TransactionId: owner.Record.Id})
			case timestamp > row.base.timestamp:
				commits = append(commits, commit{timestamp, update})
			}
		}
		limits[row] = limit
	}
	slices.SortFunc(commits, func(a, b commit) int { return cmp.Compare(a.timestamp, b.timestamp) })
	for start, end := 0, 0; start < len(commits); start = end {
		timestamp, isDelayed := commits[start].timestamp, false
		for ; end < len(commits) && commits[end].timestamp == timestamp; end++ {
			isDelayed = isDelayed || limits[commits[end].row] < timestamp
		}
		if !isDelayed {
			plan.Folds = append(plan.Folds, &storepb.Resolution{TransactionId: commits[start].owner.Record.Id, CommitTimestamp: timestamp})
			continue
		}
		plan.DelayedTimestamp = timestamp
		for _, delayed := range commits[start:end] {
			if limits[delayed.row] != 0 {
				limits[delayed.row], plan.Undecided = 0, delayed.row.appendUndecided(plan.Undecided)
			}
		}
	}
	return plan
}

func (r *escrowRow) appendUndecided(transactions []*Transaction) []*Transaction {
	for _, update := range r.updates {
		if _, isDecided := update.owner.GetDecision(); !isDecided {
			transactions = append(transactions, update.owner)
		}
	}
	return transactions
}

// needsFold reports whether a commit of t at timestamp has an update that is not a version yet.
func (t *Transaction) needsFold(timestamp uint64) bool {
	return slices.ContainsFunc(t.prepares, func(prepared *prepare) bool {
		return slices.ContainsFunc(prepared.escrowUpdates, func(update *escrowUpdate) bool { return update.row.nextBase.timestamp < timestamp })
	})
}

// foldUpdates writes a whole row for each escrow update of a commit. The updates stay, without effect, until their prepares are resolved.
func (c *Command) foldUpdates(commit *storepb.Resolution) {
	owner, timestamp := c.table.transactions[commit.TransactionId], commit.CommitTimestamp
	if owner == nil || timestamp == 0 {
		return
	}
	owner.SetStatus(Status{CommitTimestamp: timestamp})
	for _, prepared := range slices.Backward(owner.prepares) {
		for _, update := range prepared.escrowUpdates {
			row := update.row
			if row.nextBase.timestamp >= timestamp {
				continue
			}
			fields := escrow.ParseRow(row.nextBase.value)
			isValid := fields.Apply(update.Update)
			invariant.Check(isValid, "I27", "the escrow update of transaction %d overflows", owner.Record.Id)
			write := storepb.Write{Kind: storepb.Put, Key: row.key, Value: fields.Encode()}
			c.versions.PutVersion(write, timestamp)
			c.table.recent.addSmall(write, timestamp)
			c.table.escrow.markChanged(row)
			if row.nextBase.timestamp == row.base.timestamp {
				c.folded = append(c.folded, row)
			}
			row.nextBase = rowVersion{write.Value, timestamp}
		}
	}
}

// publishFolds replaces the bases once readers can find the versions before them.
func (c *Command) publishFolds() {
	if len(c.folded) == 0 {
		return
	}
	c.table.mutex.Lock()
	defer c.table.mutex.Unlock()
	for _, row := range c.folded {
		row.base = row.nextBase
	}
	c.folded = truncate(c.folded)
}
