package workload

import (
	"math"
	"slices"
	"sync"
	"time"
)

// orderState is the state of an order after a write.
type orderState struct {
	orderVersion
	exists bool
}

// unknownSince is the knownSince of an order whose write is in flight or had an unknown outcome.
const unknownSince = time.Duration(math.MaxInt64)

type expectation struct {
	orderState
	ownerID int64
	// knownSince is the time on the run's monotonic clock at which the server's answer arrived.
	knownSince time.Duration
}

// expectationTable remembers this driver's most recent writes by customer or by seller, in
// bounded memory. Forgetting a write only drops a check.
type expectationTable struct {
	buckets [1 << 14]expectationBucket
}

const expectationsPerBucket = 32

type expectationBucket struct {
	mutex   sync.Mutex
	entries []expectation // oldest first
}

func (t *expectationTable) getBucket(ownerID int64) *expectationBucket {
	return &t.buckets[ownerID%int64(len(t.buckets))]
}

func (t *expectationTable) set(entry expectation) {
	bucket := t.getBucket(entry.ownerID)
	bucket.mutex.Lock()
	defer bucket.mutex.Unlock()
	bucket.entries = slices.DeleteFunc(bucket.entries, func(other expectation) bool { return other.id == entry.id })
	if len(bucket.entries) == expectationsPerBucket {
		bucket.entries = slices.Delete(bucket.entries, 0, 1)
	}
	bucket.entries = append(bucket.entries, entry)
}

// checkPage compares a complete page with each order whose state was known before the page was
// requested and has not been written since. Any other order may be in its old or its new state.
func (t *expectationTable) checkPage(page *pageChecker, sendTime time.Duration) error {
	bucket := t.getBucket(page.request.ownerID)
	bucket.mutex.Lock()
	defer bucket.mutex.Unlock()
	for index := range bucket.entries {
		if entry := &bucket.entries[index]; entry.ownerID == page.request.ownerID && entry.knownSince < sendTime {
			if err := page.checkExpectation(&entry.orderState); err != nil {
				return err
			}
		}
	}
	return nil
}
