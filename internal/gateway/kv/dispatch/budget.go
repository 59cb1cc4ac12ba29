package dispatch

import "sync/atomic"

const (
	// A first attempt earns one token, and a repetition costs tokensPerRepetition.
	tokensPerRepetition = 20
	// tokensPerReview lets a nearly idle gateway repeat 100 requests a second.
	tokensPerReview = 10 * tokensPerRepetition
	maxTokenCount   = 1000 * tokensPerRepetition
)

// repetitionBudget bounds the hedges and immediate retries to 5% of the first attempts, so that they cannot
// amplify an overload (I18). It is safe for concurrent use.
type repetitionBudget struct{ tokenCount atomic.Int64 }

func (b *repetitionBudget) addTokens(count int) {
	if b.tokenCount.Load() < maxTokenCount {
		b.tokenCount.Add(int64(count))
	}
}

// tryCharge reports whether the budget covers count more repetitions.
func (b *repetitionBudget) tryCharge(count int) bool {
	cost := int64(count * tokensPerRepetition)
	if b.tokenCount.Load() < cost {
		return false
	}
	b.tokenCount.Add(-cost)
	return true
}

// RecordFirstAttempts adds to the budget for requestCount requests that repeat no other.
func (d *Dispatcher) RecordFirstAttempts(requestCount int, isBulk bool) {
	d.getQueue(isBulk).budget.addTokens(requestCount)
}

// TryChargeRetry reports whether a request that a store has refused may be repeated without a backoff.
func (d *Dispatcher) TryChargeRetry(isBulk bool) bool { return d.getQueue(isBulk).budget.tryCharge(1) }
