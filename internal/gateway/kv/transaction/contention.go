package transaction

import (
	"bytes"
	"maps"
	"slices"
	"sync"
	"time"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/storepb"
)

// contention has the waits of a gateway's transactions for row locks.
type contention struct {
	mutex sync.Mutex
	table metapb.ContentionTable
}

// AddContentionTo adds the gateway's waits to reply, after it has discarded them if isReset is set.
func (c *Client) AddContentionTo(reply *metapb.SessionsReply, isReset bool) {
	c.contention.mutex.Lock()
	defer c.contention.mutex.Unlock()
	if isReset {
		clear(c.contention.table)
	}
	reply.AddContention(slices.Collect(maps.Values(c.contention.table)))
}

// GetTotalRowWait returns how long the transaction has waited in the queues of leaders.
func (t *Transaction) GetTotalRowWait() time.Duration {
	return time.Duration(t.waiter.waitedNanoseconds.Load())
}

// recordWait counts the consecutive requests of a statement for one key as one wait.
func (t *Transaction) recordWait(part *storepb.KeyWait) {
	entry, waits := &metapb.KeyContention{Key: part.Key, TotalNanoseconds: part.Nanoseconds}, &t.waiter.statementWaits
	if !bytes.Equal(waits.recordedKey, part.Key) {
		waits.recordedKey, waits.recordedNanoseconds, entry.WaitCount = part.Key, 0, 1
	}
	waits.recordedNanoseconds += part.Nanoseconds
	t.waiter.waitedNanoseconds.Add(part.Nanoseconds)
	entry.MaxNanoseconds = waits.recordedNanoseconds
	t.client.contention.mutex.Lock()
	defer t.client.contention.mutex.Unlock()
	t.client.contention.table.Add(entry)
}
