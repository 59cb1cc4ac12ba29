package ddl

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/gateway/kv/route"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/syntaxtree"
)

// A transaction that has taken a value of a sequence holds its weak lock, and one that alters, restarts or drops the sequence holds its
// strong lock. So once that statement has returned, each value that other transactions have taken is committed or discarded.

// lockAlteredSequence precedes a statement, and locks its sequence if it is an ALTER SEQUENCE.
func (s *statement) lockAlteredSequence(node *pg.Node) error {
	if GetCommand(node) != "ALTER SEQUENCE" {
		return nil
	}
	name := cmp.Or(node.GetAlterSeqStmt().GetSequence(), node.GetRenameStmt().GetRelation(),
		node.GetAlterObjectSchemaStmt().GetRelation(), node.GetAlterTableStmt().GetRelation())
	entry, err := s.resolveEntry(catalog.KindSequence, wrapName(name, nil))
	if err != nil {
		return nil //nolint:nilerr // The statement reports it, or skips the sequence.
	}
	if err := s.checkResetVersion(hasValueOption(node.GetAlterSeqStmt().GetOptions()), entry.GetID()); err != nil {
		return err
	}
	// The table comes first, since the transaction that has locked it may need values.
	if tableID := getStoringEntryID(entry); tableID != entry.GetID() {
		if err := s.lockDescriptors(tableID); err != nil {
			return err
		}
	}
	return s.lockObjects(s.ctx, metapb.ModeSchemaChange, entry.GetID())
}

// lockIdentity precedes a change of the options of an identity column.
func (s *statement) lockIdentity(table *catalog.Table, columnName string) error {
	position, isFound := table.FindColumn(columnName)
	if !isFound || !table.Columns[position].HasVisibleSequence() {
		return nil
	}
	return s.lockWithSequences([]uint32{table.ID}, []uint32{table.Columns[position].GetSequenceID()})
}

// lockRestartedSequences precedes TRUNCATE ... RESTART IDENTITY.
func (s *statement) lockRestartedSequences(tables []*catalog.Table) error {
	var tableIDs, sequenceIDs []uint32
	for _, table := range tables {
		sequences := append(s.schema.ListOwnedSequences(table), table.ListSequenceObjects()...)
		if err := s.host.GetPrincipal().CheckOwner(table); len(sequences) > 0 && err != nil {
			return err
		}
		tableIDs = append(tableIDs, table.ID)
		for _, restarted := range sequences {
			sequenceIDs = append(sequenceIDs, restarted.ID)
		}
	}
	return s.lockWithSequences(tableIDs, sequenceIDs)
}

// lockWithSequences locks tables and sequences at once, since their users take them in either order.
func (s *statement) lockWithSequences(tableIDs, sequenceIDs []uint32) error {
	if err := s.checkResetVersion(true, sequenceIDs...); err != nil {
		return err
	}
	return s.lockObjects(s.ctx, metapb.ModeSchemaChange, slices.Concat(tableIDs, sequenceIDs)...)
}

// listDroppedSequences returns the committed sequences that the transaction has dropped, also with their tables or columns.
func (t *Transaction) listDroppedSequences() (sequenceIDs []uint32) {
	for _, change := range t.changes {
		if change.committed != nil {
			for _, held := range change.committed.ListSequenceObjects() {
				sequenceIDs = append(sequenceIDs, held.ID)
			}
		}
	}
	for id, change := range t.objectChanges {
		if change.committed != nil && change.committed.Kind == catalog.KindSequence {
			sequenceIDs = append(sequenceIDs, id)
		}
	}
	return slices.DeleteFunc(sequenceIDs, func(id uint32) bool { return t.schema.GetObject(id) != nil })
}

// checkRestart is checkUsersAreVisible for the options of a sequence.
func (s *statement) checkRestart(sequenceID uint32, options []*pg.Node) error {
	if syntaxtree.FindOption(options, "restart").GetArg() == nil {
		return nil
	}
	return s.checkUsersAreVisible(s.ctx, sequenceID)
}

// checkUsersAreVisible precedes a move of a sequence to a given value. If the transaction has locked the sequence, it fails
// unless the statement's snapshot has the rows of all users, which one that was fixed before the lock may lack.
func (t *Transaction) checkUsersAreVisible(ctx context.Context, sequenceID uint32) error {
	if !t.host.GetLocks().IsHeld(sequenceID, metapb.ModeSchemaChange) || t.hasTruncatedOwner(sequenceID) {
		return nil
	}
	client, timestamp := t.manager.client, t.host.GetReader().Snapshot().Timestamp
	if read := t.host.GetQueryRead(); read != nil {
		timestamp = read.Timestamp
	}
	callContext, cancel := context.WithTimeout(ctx, client.UnavailableTimeout)
	defer cancel()
	request := &metapb.LastWriteRequest{TableIds: []uint32{metapb.GetSequenceUseID(sequenceID)}, Timestamp: client.Mirror.GetLatestView().Timestamp}
	lastUse, err := client.Meta.GetLastWrite(callContext, request)
	if lastUse > timestamp {
		return errors.Join(errInvisibleUser, ErrOutdatedAssignment)
	}
	return route.ConvertMetaError(ctx, err)
}

// hasTruncatedOwner reports whether the transaction has discarded the rows of the table that owns a sequence.
func (t *Transaction) hasTruncatedOwner(sequenceID uint32) bool {
	return slices.ContainsFunc(t.schema.GetObject(sequenceID).Dependencies, func(owner catalog.Dependency) bool {
		return t.changes[owner.ID] != nil && t.changes[owner.ID].isTruncated
	})
}

var errInvisibleUser = sqlerror.New(pgerrcode.SerializationFailure, "a transaction with values of the sequence has committed since the snapshot").
	WithHint("Begin the transaction with ALTER SEQUENCE, or use READ COMMITTED.")
