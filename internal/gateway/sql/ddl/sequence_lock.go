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
	// entryVersion is that of the fence entry.
	entryVersion uint64
	// usersEndTimestamp follows the wait for the transactions that took values before the lock, or is 0. Below version.Integrity, none is open then.
	usersEndTimestamp uint64
	// resetTimestamp is 0 unless a setval relies on rows that lack those of any user that commits after it.
	resetTimestamp uint64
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
		if err := t.setSequenceFence(ctx, lock, true); err != nil {
			return nil, err
		}
		if err := t.host.WaitForRunningSequenceUsers(ctx, id); err != nil {
			return nil, err
		}
	}
	err = t.setSequenceFence(ctx, lock, false)
	lock.fenceTime = time.Now()
	return committed.GetObject(id).Sequence, err
}

// setSequenceFence announces lock. With admitsUsers it stops only the transactions that have taken no value yet.
func (t *Transaction) setSequenceFence(ctx context.Context, lock *sequenceLock, admitsUsers bool) error {
	definition, err := encodeFenceEntry()
	if err != nil {
		return err
	}
	entryID, transactionID := sequence.GetFenceEntryID(lock.id), t.host.GetWrites().GetID()
	return t.manager.commitChange(ctx, func(snapshot *kv.Snapshot) (*metapb.CatalogChange, error) {
		// A timestamp as the version does not repeat after the entry's removal.
		timestamp, current := snapshot.Timestamp+1, snapshot.Catalog.GetTable(entryID)
		lock.entryVersion = timestamp
		return &metapb.CatalogChange{Tables: []*metapb.TableChange{{
			TableId: entryID, ExpectedVersion: current.GetVersion(),
			Table: &metapb.Table{
				Id: entryID, Name: stagingTableName, Version: timestamp, OldestWritableVersion: current.GetOldestWritableVersion(), Definition: definition,
				WriteFence: &metapb.WriteFence{TransactionId: transactionID, Timestamp: timestamp, AdmitsWriters: admitsUsers},
			},
		}}}, nil
	})
}

// addSequenceResets makes meta refuse change if a user of a reset sequence has committed after resetTimestamp, and otherwise refuse
// the users that are still open.
func (t *Transaction) addSequenceResets(change *metapb.CatalogChange) error {
	for _, lock := range t.sequenceLocks {
		if lock.resetTimestamp == 0 {
			continue
		}
		definition, err := encodeFenceEntry()
		if err != nil {
			return err
		}
		entryID, nextVersion := sequence.GetFenceEntryID(lock.id), lock.entryVersion+1
		change.Tables = append(change.Tables, &metapb.TableChange{
			TableId: entryID, ExpectedVersion: lock.entryVersion, RequiresNoWrites: true, ScanTimestamp: lock.resetTimestamp,
			Table: &metapb.Table{Id: entryID, Name: stagingTableName, Version: nextVersion, OldestWritableVersion: nextVersion, Definition: definition},
		})
	}
	return nil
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

// RecordFinishedRead follows a statement. Its result may reach the setval of a locked sequence.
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

// findEndOfUsers sets lock.usersEndTimestamp if no other transaction with a value of the sequence can still commit or,
// where meta checks those commits, is worth waiting for.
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
		haveEnded = haveEnded || t.manager.client.Node.GetClusterVersion() >= version.Integrity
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

// checkOpenUsers precedes a setval of a locked sequence, whose value may come from its query or from lock.earlierRead.
func (t *Transaction) checkOpenUsers(ctx context.Context, target *catalog.Object) error {
	lock, read := t.findSequenceLock(target.ID), t.host.GetQueryRead()
	if lock == nil {
		return nil
	}
	// A query that reads a table again does not rely on the earlier read of it.
	isOnlyReadEarlier := func(tableID uint32) bool { return read == nil || !slices.Contains(read.TableIDs, tableID) }
	if lock.earlierRead != nil && slices.ContainsFunc(lock.earlierRead.TableIDs, isOnlyReadEarlier) {
		if err := t.protectRead(ctx, target, lock, lock.earlierRead); err != nil {
			return err
		}
	}
	if read == nil {
		return nil
	}
	return t.protectRead(ctx, target, lock, read)
}

// protectRead fails, or makes one of the commits fail, if read lacks the rows of a transaction that took values before lock.
func (t *Transaction) protectRead(ctx context.Context, target *catalog.Object, lock *sequenceLock, read *QueryRead) error {
	if lock.usersEndTimestamp == 0 {
		if err := t.findEndOfUsers(ctx, lock, true); err != nil {
			return err
		}
	}
	if lock.usersEndTimestamp == 0 {
		return newConcurrentChangeError(target)
	}
	if err := t.checkOlderGateways(ctx, target, read); err != nil {
		return err
	}
	switch hasMissed, err := t.hasMissedUser(ctx, lock, read); {
	case err != nil:
		return err
	case hasMissed && read == lock.earlierRead:
		return newConcurrentChangeError(target)
	case hasMissed:
		return errors.Join(newConcurrentChangeError(target), ErrOutdatedAssignment)
	}
	if t.manager.client.Node.GetClusterVersion() >= version.Integrity {
		timestamp := max(read.Timestamp, lock.usersEndTimestamp)
		lock.resetTimestamp = min(cmp.Or(lock.resetTimestamp, timestamp), timestamp)
	}
	return nil
}

// hasMissedUser reports whether a user of the sequence may have written the tables of read between it and lock.usersEndTimestamp.
func (t *Transaction) hasMissedUser(ctx context.Context, lock *sequenceLock, read *QueryRead) (bool, error) {
	tableIDs := slices.DeleteFunc(slices.Clone(read.TableIDs), func(id uint32) bool { return t.changes[id] != nil && t.changes[id].isTruncated })
	if lock.usersEndTimestamp <= read.Timestamp || len(tableIDs) == 0 {
		return false, nil
	}
	client := t.manager.client
	callContext, cancel := context.WithTimeout(ctx, client.UnavailableTimeout)
	defer cancel()
	lastWrite, err := client.Meta.GetLastWrite(callContext, &metapb.LastWriteRequest{TableIds: tableIDs, Timestamp: lock.usersEndTimestamp})
	if lastWrite > read.Timestamp && client.Node.GetClusterVersion() >= version.Integrity {
		lastWrite, err = client.Meta.GetLastWrite(callContext, &metapb.LastWriteRequest{TableIds: []uint32{sequence.GetFenceEntryID(lock.id)}, Timestamp: lock.usersEndTimestamp})
	}
	return lastWrite > read.Timestamp, route.ConvertMetaError(ctx, err)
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

// removeUnusedFenceEntries removes the entries that have announced the lock of a sequence, and no longer have a fence. One that
// records a reset lasts as long as its sequence, since a user need not pin a snapshot.
func (m *Manager) removeUnusedFenceEntries(ctx context.Context) error {
	if change, err := m.buildFenceEntryRemoval(m.client.Mirror.GetLatestView().Catalog); change == nil {
		return err
	}
	return m.commitChange(ctx, func(snapshot *kv.Snapshot) (*metapb.CatalogChange, error) {
		return m.buildFenceEntryRemoval(snapshot.Catalog)
	})
}

func (m *Manager) buildFenceEntryRemoval(stored *kv.Catalog) (change *metapb.CatalogChange, _ error) {
	for _, entry := range stored.Tables {
		if !metapb.IsFenceEntryID(entry.Id) || entry.WriteFence != nil {
			continue
		}
		schema, err := m.DecodeCatalog(stored)
		if err != nil {
			return nil, err
		}
		if entry.OldestWritableVersion == 0 || schema.GetObject(entry.Id&^metapb.FenceEntryFlag) == nil {
			change = cmp.Or(change, &metapb.CatalogChange{})
			change.Tables = append(change.Tables, &metapb.TableChange{TableId: entry.Id, ExpectedVersion: entry.Version})
		}
	}
	return change, nil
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
