package exec

import (
	"context"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

// minSpillingBytes is what a structure holds before a full pool makes it use the file. Below that it waits for the pool.
const minSpillingBytes = 96 << 10

// spillAccount is the account of a structure that can move its rows to the query's temporary file. It implements spill.Memory.
type spillAccount struct {
	*account
	query *Query
	// The structure never has more than the budget divided by 2 to the power of maxShareShift.
	maxShareShift int
}

func (q *Query) newSpillAccount(s *stage) spillAccount {
	return spillAccount{account: q.newAccount(s, memoryForRows), query: q}
}

// newSmallSpillAccount is for a structure that gains little from more than an eighth of the budget.
func (q *Query) newSmallSpillAccount(s *stage) spillAccount {
	return spillAccount{account: q.newAccount(s, memoryForRows), query: q, maxShareShift: 3}
}

// getBudgetLimitBytes gives sorts and tables three quarters of the budget, and each two thirds of what the others leave of that.
// So the first large one gets half of the budget, and no later one is starved.
func (a spillAccount) getBudgetLimitBytes() int {
	b := a.budget
	unusedBytes := b.workingBytes*3/4 - (b.bufferedBytes - a.usedBytes)
	return max(min(unusedBytes*2/3, b.limitBytes>>a.maxShareShift), b.workingBytes/16/len(b.stages))
}

func (a spillAccount) GetLimitBytes() int {
	availableBytes := a.usedBytes + a.capacityBytes - a.totalBytes + a.budget.pool.getSpareBytes()
	return min(a.getBudgetLimitBytes(), max(availableBytes, minSpillingBytes))
}

// allowsTotal is a comparison with GetLimitBytes that rarely reads the pool, which all cores write.
func (a spillAccount) allowsTotal(byteCount int) bool {
	if byteCount <= max(a.capacityBytes-a.totalBytes+a.usedBytes, minSpillingBytes) {
		return byteCount <= a.getBudgetLimitBytes()
	}
	return byteCount <= a.GetLimitBytes()
}

func (a spillAccount) TryReserve(byteCount int) (bool, error) {
	switch {
	case a.allowsTotal(a.usedBytes + byteCount):
		err := a.Reserve(byteCount)
		if err != nil && sqlerror.HasCode(err, pgerrcode.OutOfMemory) {
			// The replies that are being emitted can take more than their part of a small budget.
			return false, nil
		}
		return err == nil, err
	case a.budget.isSpeculative:
		return false, a.budget.refuseSpeculation()
	}
	return false, nil
}

func (a spillAccount) Reserve(byteCount int) error { return a.reserve(a.query.ctx, byteCount) }
func (a spillAccount) Release(byteCount int)       { a.release(byteCount) }
func (a spillAccount) GetContext() context.Context { return a.query.ctx }

// reserveAllocated pays for bytes that are already allocated, and reports whether the structure must stop growing.
func (a spillAccount) reserveAllocated(byteCount int) (isFull bool, err error) {
	if isReserved, err := a.TryReserve(byteCount); isReserved || err != nil {
		return false, err
	}
	return true, a.Reserve(byteCount)
}
