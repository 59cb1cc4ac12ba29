package ddl

import (
	"cmp"
	"context"
	"errors"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/gateway/sql/syntaxtree"
)

// statement is the execution of one schema statement.
type statement struct {
	*Transaction
	ctx        context.Context
	evaluation *expr.Context
	// isOnlyStatement reports that the transaction has no other statement, so a step may commit by itself.
	isOnlyStatement bool
	// cascades describes what CASCADE has dropped since the last notice.
	cascades []string
	// isRenamingSchema reports that entries move together into an empty schema, which creates no conflict of names.
	isRenamingSchema bool
	// deferredDefaults has, by column position, the defaults of a new table that may name the table or its sequences.
	// It is nil outside CREATE TABLE.
	deferredDefaults map[int]*pg.Node
	// likeClauses has those of a new table whose columns have been added.
	likeClauses []likeClause
	// plannedVersion is the committed catalog under which the query of a new table was planned, or nil.
	plannedVersion *uint64
}

var grantCommands = map[bool]string{true: "GRANT", false: "REVOKE"}

// GetCommand returns the command tag of node, or "" if it is not a statement of this package.
func GetCommand(node *pg.Node) string {
	switch node := node.Node.(type) {
	case *pg.Node_CreateStmt:
		return "CREATE TABLE"
	case *pg.Node_CreateTableAsStmt:
		if node.CreateTableAsStmt.Objtype == pg.ObjectType_OBJECT_MATVIEW {
			return "CREATE MATERIALIZED VIEW"
		}
		return "CREATE TABLE AS"
	case *pg.Node_RefreshMatViewStmt:
		return "REFRESH MATERIALIZED VIEW"
	case *pg.Node_CreateSeqStmt:
		return "CREATE SEQUENCE"
	case *pg.Node_AlterSeqStmt:
		return "ALTER SEQUENCE"
	case *pg.Node_ViewStmt:
		return "CREATE VIEW"
	case *pg.Node_CreateEnumStmt:
		return "CREATE TYPE"
	case *pg.Node_AlterEnumStmt:
		return "ALTER TYPE"
	case *pg.Node_CommentStmt:
		return "COMMENT"
	case *pg.Node_CreateRoleStmt:
		return "CREATE ROLE"
	case *pg.Node_AlterRoleStmt, *pg.Node_AlterRoleSetStmt:
		return "ALTER ROLE"
	case *pg.Node_DropRoleStmt:
		return "DROP ROLE"
	case *pg.Node_DropOwnedStmt:
		return "DROP OWNED"
	case *pg.Node_ReassignOwnedStmt:
		return "REASSIGN OWNED"
	case *pg.Node_GrantStmt:
		return grantCommands[node.GrantStmt.IsGrant]
	case *pg.Node_GrantRoleStmt:
		return grantCommands[node.GrantRoleStmt.IsGrant] + " ROLE"
	case *pg.Node_AlterDefaultPrivilegesStmt:
		return "ALTER DEFAULT PRIVILEGES"
	case *pg.Node_AlterOwnerStmt:
		return "ALTER " + syntaxtree.FormatEnumName(node.AlterOwnerStmt.ObjectType.String(), "OBJECT_")
	case *pg.Node_CreatePublicationStmt:
		return "CREATE PUBLICATION"
	case *pg.Node_AlterPublicationStmt:
		return "ALTER PUBLICATION"
	case *pg.Node_CreateExtensionStmt:
		return "CREATE EXTENSION"
	case *pg.Node_CreateSchemaStmt:
		return "CREATE SCHEMA"
	case *pg.Node_AlterObjectSchemaStmt:
		return "ALTER " + syntaxtree.FormatEnumName(node.AlterObjectSchemaStmt.ObjectType.String(), "OBJECT_")
	case *pg.Node_IndexStmt:
		return "CREATE INDEX"
	case *pg.Node_AlterTableStmt:
		return "ALTER " + syntaxtree.FormatEnumName(node.AlterTableStmt.Objtype.String(), "OBJECT_")
	case *pg.Node_RenameStmt:
		return getRenameCommand(node.RenameStmt)
	case *pg.Node_AlterDatabaseSetStmt:
		return "ALTER DATABASE"
	case *pg.Node_TruncateStmt:
		return "TRUNCATE TABLE"
	case *pg.Node_DropStmt:
		return "DROP " + syntaxtree.FormatEnumName(node.DropStmt.RemoveType.String(), "OBJECT_")
	case *pg.Node_VacuumStmt:
		if node.VacuumStmt.IsVacuumcmd {
			return "VACUUM"
		}
		return "ANALYZE"
	}
	return ""
}

// Execute runs a statement for which GetCommand has a tag. After an error only Rollback and RollBackTo are legal.
func (t *Transaction) Execute(ctx context.Context, node *pg.Node, evaluation *expr.Context, isOnlyStatement bool) error {
	if t.host.GetPrincipal().Name == "" {
		return sqlerror.New(pgerrcode.InsufficientPrivilege, "the current role has been dropped or revoked")
	}
	if isOnlyStatement || !t.host.IsReadCommitted() {
		return t.executeOnce(ctx, node, evaluation, isOnlyStatement)
	}
	// After a wait for a lock, the statement starts again from what the holder has committed. It keeps its locks
	// until its last attempt.
	initialLocks := t.host.GetLocks().GetSavepoint()
	for isRestarted := false; ; isRestarted = true {
		initial := t.captureState()
		if err := t.executeOnce(ctx, node, evaluation, isOnlyStatement); err == nil && isRestarted {
			t.host.GetLocks().ReleaseUnused(initialLocks, func(id uint32) bool { return t.hasChangedEntry(id) || t.schema.GetObject(id) != nil })
			return nil
		} else if !errors.Is(err, ErrChangedDuringLockWait) {
			return err
		}
		t.restoreState(initial)
		if err := t.host.RenewSnapshot(ctx); err != nil {
			return err
		}
	}
}

func (t *Transaction) executeOnce(ctx context.Context, node *pg.Node, evaluation *expr.Context, isOnlyStatement bool) error {
	t.schema = t.host.ApplySearchPath(t.schema)
	t.adoptEarlierAssignments()
	if err := t.rebaseTables(t.host.GetReader()); err != nil {
		return err
	}
	t.addedForeignKeys = nil
	s := &statement{Transaction: t, ctx: ctx, evaluation: evaluation, isOnlyStatement: isOnlyStatement}
	if err := s.checkVersion3Names(node); err != nil {
		return err
	}
	if err := s.lockAlteredSequence(node); err != nil {
		return err
	}
	previous := s.schema
	if err := s.executeNode(node); err != nil {
		return err
	}
	s.grantNewSequences(previous)
	if err := cmp.Or(s.checkVersion3Entries(previous), s.storeRenamedLiterals(node, previous)); err != nil {
		return err
	}
	// A statement of several steps has cleared it, but is still the only one of its transaction.
	s.isOnlyStatement = isOnlyStatement
	if err := s.lockChangedTables(); err != nil || s.plannedVersion == nil || *s.plannedVersion == s.baseVersion {
		return err
	}
	// The next attempt has the locks, and so keeps its snapshot.
	return markLockWaitConflict(sqlerror.New(pgerrcode.SerializationFailure, "the schema has changed since the query was planned"))
}

func (s *statement) executeNode(node *pg.Node) error {
	switch kind := node.Node.(type) {
	case *pg.Node_CreateStmt:
		return s.createTable(kind.CreateStmt)
	case *pg.Node_CreateTableAsStmt:
		return s.createTableAs(kind.CreateTableAsStmt)
	case *pg.Node_RefreshMatViewStmt:
		return s.refreshMaterializedView(kind.RefreshMatViewStmt)
	case *pg.Node_CreateSeqStmt:
		return s.createSequence(kind.CreateSeqStmt)
	case *pg.Node_AlterSeqStmt:
		return s.alterSequence(kind.AlterSeqStmt)
	case *pg.Node_ViewStmt:
		return s.createView(kind.ViewStmt)
	case *pg.Node_CommentStmt:
		return s.setComment(kind.CommentStmt)
	case *pg.Node_CreateRoleStmt:
		return s.getRoles().CreateRole(kind.CreateRoleStmt)
	case *pg.Node_AlterRoleStmt:
		return s.getRoles().AlterRole(kind.AlterRoleStmt)
	case *pg.Node_AlterRoleSetStmt:
		return s.getRoles().ChangeRoleSettings(kind.AlterRoleSetStmt)
	case *pg.Node_DropRoleStmt:
		return s.getRoles().DropRoles(kind.DropRoleStmt)
	case *pg.Node_DropOwnedStmt:
		return s.getRoles().DropOwned(kind.DropOwnedStmt)
	case *pg.Node_ReassignOwnedStmt:
		return s.getRoles().ReassignOwned(kind.ReassignOwnedStmt)
	case *pg.Node_GrantStmt:
		return s.getRoles().ChangePrivileges(kind.GrantStmt)
	case *pg.Node_GrantRoleStmt:
		return s.getRoles().ChangeMemberships(kind.GrantRoleStmt)
	case *pg.Node_AlterDefaultPrivilegesStmt:
		return s.getRoles().ChangeDefaultPrivileges(kind.AlterDefaultPrivilegesStmt)
	case *pg.Node_AlterOwnerStmt:
		change := kind.AlterOwnerStmt
		return s.getRoles().ChangeOwner(change.ObjectType, wrapName(change.Relation, change.Object), change.Newowner, false)
	case *pg.Node_CreatePublicationStmt:
		return s.createPublication(kind.CreatePublicationStmt)
	case *pg.Node_AlterPublicationStmt:
		return s.alterPublication(kind.AlterPublicationStmt)
	case *pg.Node_CreateExtensionStmt:
		return s.createExtension(kind.CreateExtensionStmt)
	case *pg.Node_CreateSchemaStmt:
		return s.createSchema(kind.CreateSchemaStmt)
	case *pg.Node_AlterObjectSchemaStmt:
		return s.changeSchema(kind.AlterObjectSchemaStmt)
	case *pg.Node_CreateEnumStmt:
		return s.createEnum(kind.CreateEnumStmt)
	case *pg.Node_AlterEnumStmt:
		return s.alterEnum(kind.AlterEnumStmt)
	case *pg.Node_IndexStmt:
		return s.createIndex(kind.IndexStmt)
	case *pg.Node_AlterTableStmt:
		return s.alterTable(kind.AlterTableStmt)
	case *pg.Node_RenameStmt:
		return s.renameObject(kind.RenameStmt)
	case *pg.Node_AlterDatabaseSetStmt:
		return s.alterDatabase(kind.AlterDatabaseSetStmt)
	case *pg.Node_TruncateStmt:
		return s.truncateTables(kind.TruncateStmt)
	case *pg.Node_DropStmt:
		return s.dropObjects(kind.DropStmt)
	}
	return s.analyzeTables(node.GetVacuumStmt())
}
