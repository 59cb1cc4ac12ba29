package ddl

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/base/version"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/kv/route"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/sequence"
)

// sequenceLock is the transaction's lock of a sequence.
type sequenceLock struct {
	id uint32
	// fenceTime follows the commit of the fence that stops all other transactions.
	fenceTime time.Time
	// A snapshot from usersEndTimestamp on has the writes of all transactions that took values before the lock. It is 0 while some may be open.
	usersEndTimestamp uint64
	// earlierRead has the tables with values of the sequence that finished queries have read since the lock, and the first of their snapshots.
	earlierRead *QueryRead
}

func (t *Transaction) findSequenceLock(id uint32) *sequenceLock {
	if index := slices.IndexFunc(t.sequenceLocks, func(lock *sequenceLock) bool { return lock.id == id }); index >= 0 {
		return t.sequenceLocks[index]
	}
	return nil
}

// lockSequence makes nextval and setval of other sessions wait until the transaction ends. It returns the definition that they
// were using, or nil if the sequence with the ID is locked already or is not committed. With waitsForUsers, the transactions
// that have already taken values may finish first, since a later statement could wait for their rows while they wait for a value.
func (t *Transaction) lockSequence(ctx context.Context, id uint32, waitsForUsers bool) (*catalog.Sequence, error) {
	committed, err := t.manager.LoadCatalog(t.host.GetReader().Snapshot())
	if err != nil || committed.GetObject(id) == nil || t.findSequenceLock(id) != nil {
		return nil, err
	}
	if err := t.host.LockSequence(ctx, id); err != nil {
		return nil, err
	}
	lock := &sequenceLock{id: id}
	t.sequenceLocks = append(t.sequenceLocks, lock)
	t.fenceRemovals = append(t.fenceRemovals, &metapb.FenceChange{TableId: sequence.GetFenceEntryID(id), TransactionId: t.host.GetWrites().GetID(), IsRemoval: true})
	if waitsForUsers && t.manager.client.Node.GetClusterVersion() >= version.Integrity {
		if err := t.setSequenceFence(ctx, id, true); err != nil {
			return nil, err
		}
		if err := t.host.WaitForRunningSequenceUsers(ctx, id); err != nil {
			return nil, err
		}
	}
	err = t.setSequenceFence(ctx, id, false)
	lock.fenceTime = time.Now()
	return committed.GetObject(id).Sequence, err
}

// setSequenceFence announces the lock of the sequence with the ID. With admitsUsers it stops only the transactions that have taken no value yet.
func (t *Transaction) setSequenceFence(ctx context.Context, id uint32, admitsUsers bool) error {
	definition, err := encodeFenceEntry()
	if err != nil {
		return err
	}
	entryID, transactionID := sequence.GetFenceEntryID(id), t.host.GetWrites().GetID()
	return t.manager.commitChange(ctx, func(snapshot *kv.Snapshot) (*metapb.CatalogChange, error) {
		// A timestamp as the version does not repeat after the entry's removal.
		timestamp := snapshot.Timestamp + 1
		return &metapb.CatalogChange{Tables: []*metapb.TableChange{{
			TableId: entryID, ExpectedVersion: snapshot.Catalog.GetTable(entryID).GetVersion(),
			Table: &metapb.Table{
				Id: entryID, Name: stagingTableName, Version: timestamp, Definition: definition,
				WriteFence: &metapb.WriteFence{TransactionId: transactionID, Timestamp: timestamp, AdmitsWriters: admitsUsers},
			},
		}}}, nil
	})
}

// encodeFenceEntry returns the smallest descriptor of a staging table, since admin check of version 2 decodes every entry. Its index has no ranges.
func encodeFenceEntry() ([]byte, error) {
	index := &catalog.Index{State: catalog.IndexBuilding, KeyColumns: []catalog.KeyColumn{{}}}
	return (&catalog.Table{Columns: []catalog.Column{{Type: types.Int8}}, Indexes: []*catalog.Index{index}}).EncodeDescriptor()
}

// stopSequence is lockSequence that also waits until running statements no longer use reserved values. It reports whether the lock is new.
func (t *Transaction) stopSequence(ctx context.Context, id uint32, waitsForUsers bool) (isNewLock bool, err error) {
	previous, err := t.lockSequence(ctx, id, waitsForUsers)
	if err != nil || previous == nil {
		return false, err
	}
	err = sequence.WaitUntilReservationsExpire(ctx, t.manager.client, previous)
	if err == nil && waitsForUsers {
		err = t.findEndOfUsers(ctx, t.findSequenceLock(id), false)
	}
	return true, err
}

// RecordFinishedRead follows a query that has written no row. The client may pass its result to the setval of a locked sequence.
func (t *Transaction) RecordFinishedRead(read *QueryRead) {
	for _, lock := range t.sequenceLocks {
		for _, tableID := range read.TableIDs {
			table, isTable := t.schema.GetEntry(tableID).(*catalog.Table)
			if !isTable || !takesValuesOf(table, lock.id) {
				continue
			}
			lock.earlierRead = cmp.Or(lock.earlierRead, &QueryRead{Timestamp: read.Timestamp})
			if !slices.Contains(lock.earlierRead.TableIDs, tableID) {
				lock.earlierRead.TableIDs = append(lock.earlierRead.TableIDs, tableID)
			}
		}
	}
}

func takesValuesOf(table *catalog.Table, sequenceID uint32) bool {
	return slices.Contains(catalog.ListReferencedIDs(table), sequenceID) ||
		slices.ContainsFunc(table.ListSequenceObjects(), func(owned *catalog.Object) bool { return owned.ID == sequenceID })
}

// findEndOfUsers sets lock.usersEndTimestamp if no other transaction with a value of the sequence can still commit.
func (t *Transaction) findEndOfUsers(ctx context.Context, lock *sequenceLock, waits bool) (err error) {
	if err := sequence.WaitUntilChangeIsKnown(ctx, lock.fenceTime); err != nil {
		return err
	}
	// The writers of these tables cannot commit beside this transaction.
	var lockedTableIDs []uint32
	for tableID, change := range t.changes {
		if change.lockTimestamp != 0 && !change.keepsWriters {
			lockedTableIDs = append(lockedTableIDs, tableID)
		}
	}
	var haveEnded bool
	if waits {
		haveEnded, err = t.host.WaitForSequenceUsers(ctx, lock.id, lockedTableIDs)
	} else {
		haveEnded = !t.host.MayHaveSequenceUsers(ctx, lock.id, lockedTableIDs)
	}
	if !haveEnded || err != nil {
		return err
	}
	return t.manager.withSnapshot(ctx, func(reader *kv.Reader) error {
		lock.usersEndTimestamp = reader.Snapshot().Timestamp
		return nil
	})
}

// checkOpenUsers precedes a setval of a locked sequence. If its query reads tables, it must see the rows of all transactions that
// took values before the lock: they have ended, and did so before its snapshot or without writing those tables.
// If it reads none, that applies to lock.earlierRead.
func (t *Transaction) checkOpenUsers(ctx context.Context, target *catalog.Object) error {
	lock := t.findSequenceLock(target.ID)
	if lock == nil {
		return nil
	}
	read := cmp.Or(t.host.GetQueryRead(), lock.earlierRead)
	if read == nil {
		return nil
	}
	if lock.usersEndTimestamp == 0 {
		if err := t.findEndOfUsers(ctx, lock, true); err != nil {
			return err
		}
	}
	if lock.usersEndTimestamp == 0 {
		return newConcurrentChangeError(target)
	}
	if err := t.checkOlderGateways(ctx, target, read); err != nil || lock.usersEndTimestamp <= read.Timestamp {
		return err
	}
	callContext, cancel := context.WithTimeout(ctx, t.manager.client.UnavailableTimeout)
	defer cancel()
	lastWrite, err := t.manager.client.Meta.GetLastWrite(callContext, &metapb.LastWriteRequest{TableIds: read.TableIDs, Timestamp: lock.usersEndTimestamp})
	switch {
	case lastWrite <= read.Timestamp:
		return route.ConvertMetaError(ctx, err)
	case read == lock.earlierRead:
		return newConcurrentChangeError(target)
	}
	return errors.Join(newConcurrentChangeError(target), ErrOutdatedAssignment)
}

// checkOlderGateways refuses a setval that relies on read while a gateway of version 2 can add rows to its tables. Such a gateway
// neither lists the users of a sequence nor waits for its lock.
func (t *Transaction) checkOlderGateways(ctx context.Context, target *catalog.Object, read *QueryRead) error {
	mayGainRows := func(tableID uint32) bool {
		change := t.changes[tableID]
		return change == nil || change.committed != nil && !change.isTruncated &&
			(change.keepsWriters || change.lockTimestamp == 0 || change.lockTimestamp > read.Timestamp)
	}
	client := t.manager.client
	if client.Node.GetClusterVersion() >= version.Integrity || !slices.ContainsFunc(read.TableIDs, mayGainRows) {
		return nil
	}
	callContext, cancel := context.WithTimeout(ctx, client.UnavailableTimeout)
	defer cancel()
	listing, err := client.Meta.ListNodes(callContext)
	if err != nil {
		return route.ConvertMetaError(ctx, err)
	}
	for _, node := range listing.Nodes {
		switch {
		case !node.IsGateway() || version.Cluster(node.NewestVersion) >= version.Integrity:
		case node.NewestVersion == 0:
			return newConcurrentChangeError(target)
		default:
			return sqlerror.Newf(pgerrcode.ObjectNotInPrerequisiteState,
				`cannot alter sequence "%s" and set it from a table in one transaction while %s runs an older build`, target.Name, node.Name).
				WithDetail("That gateway does not wait for the lock of a sequence, so values could repeat.").
				WithHint("Upgrade all gateways, and run the transaction again.")
		}
	}
	return nil
}

// stopAlteredSequence is stopSequence for ALTER SEQUENCE. It first waits for the lock of the table that stores the sequence, whose
// holder may need values. It reports whether another transaction may have changed the sequence meanwhile.
func (s *statement) stopAlteredSequence(altered *catalog.Object) (mayHaveChanged bool, err error) {
	if altered.IsInTable {
		if hasWaited, err := waitForTableLock(s.ctx, s.host, s.host.GetReader().Snapshot(), altered.Dependencies[0].ID); hasWaited || err != nil {
			return hasWaited, err
		}
	}
	return s.stopSequence(s.ctx, altered.ID, !s.isAlone)
}

// lockIdentityTable precedes a change of an identity's options, so that the table's lock comes before that of the sequence.
func (s *statement) lockIdentityTable(table *catalog.Table) error {
	s.replaceTable(table, table.Clone(), false)
	return s.lockChangedTables(s.ctx)
}

// removeUnusedFenceEntries removes the entries that have announced the lock of a sequence, and no longer have a fence.
func (m *Manager) removeUnusedFenceEntries(ctx context.Context) error {
	isUnused := func(entry *metapb.Table) bool { return sequence.IsFenceEntryID(entry.Id) && entry.WriteFence == nil }
	if !slices.ContainsFunc(m.client.Mirror.GetLatestView().Catalog.Tables, isUnused) {
		return nil
	}
	return m.commitChange(ctx, func(snapshot *kv.Snapshot) (*metapb.CatalogChange, error) {
		change := &metapb.CatalogChange{}
		for _, entry := range snapshot.Catalog.Tables {
			if isUnused(entry) {
				change.Tables = append(change.Tables, &metapb.TableChange{TableId: entry.Id, ExpectedVersion: entry.Version})
			}
		}
		return change, nil
	})
}

// lockRestartedSequences follows TRUNCATE ... RESTART IDENTITY. It locks the tables first, as their writers do.
func (s *statement) lockRestartedSequences(tables []*catalog.Table) error {
	if err := s.lockChangedTables(s.ctx); err != nil {
		return err
	}
	for _, table := range tables {
		for _, restarted := range append(s.listOwnedSequences(table), table.ListSequenceObjects()...) {
			if _, err := s.lockSequence(s.ctx, restarted.ID, false); err != nil {
				return err
			}
		}
	}
	return nil
}
