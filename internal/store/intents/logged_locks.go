package intents

import (
	"cmp"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/store/disk"
)

// LogLocks stores locks of the leader's lock table. Only the lock tables of later leaders enforce them.
func (c *Command) LogLocks(owners []*storepb.LoggedLocks) {
	c.table.mutex.Lock()
	defer c.table.mutex.Unlock()
	for _, owner := range owners {
		c.table.loggedLocks[owner.Transaction.GetId()] = owner
		c.putMessage(spaceLoggedLocks, appendTransactionName(nil, owner.Transaction.GetId()), owner)
	}
}

func (c *Command) deleteLoggedLocks(transactionID uint64) {
	if c.table.loggedLocks[transactionID] == nil {
		return
	}
	c.batch.DeleteRecord(c.table.getSpace(spaceLoggedLocks), appendTransactionName(nil, transactionID))
	c.table.mutex.Lock()
	defer c.table.mutex.Unlock()
	delete(c.table.loggedLocks, transactionID)
}

// ListLoggedLocks returns the records of LogLocks, by transaction ID. They must not be modified.
func (t *Table) ListLoggedLocks() []*storepb.LoggedLocks {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return slices.SortedFunc(maps.Values(t.loggedLocks), func(a, b *storepb.LoggedLocks) int { return cmp.Compare(a.Transaction.GetId(), b.Transaction.GetId()) })
}

func (t *Table) loadLoggedLocks(cursor *disk.Cursor) (err error) {
	loaded := map[uint64]*storepb.LoggedLocks{}
	cursor.ScanRecords(t.getSpace(spaceLoggedLocks), nil, nil, func(_, value []byte) bool {
		owner := &storepb.LoggedLocks{}
		err = proto.Unmarshal(value, owner)
		loaded[owner.Transaction.GetId()] = owner
		return err == nil
	})
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.loggedLocks = loaded
	return err
}
