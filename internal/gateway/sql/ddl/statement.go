package ddl

import (
	"context"
	"errors"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/expr"
)

// statement is the execution of one schema statement.
type statement struct {
	*Transaction
	ctx        context.Context
	evaluation *expr.Context
	// isAlone reports that the transaction has no other statement, so a step may commit by itself.
	isAlone bool
	// cascades describes what CASCADE has dropped since the last notice.
	cascades []string
	// isRenamingSchema reports that entries move together into an empty schema, which creates no conflict of names.
	isRenamingSchema bool
	// deferredDefaults has, by column position, the defaults of a new table that may name the table or its sequences.
	// It is nil outside CREATE TABLE.
	deferredDefaults map[int]*pg.Node
}

var grantCommands = map[bool]string{true: "GRANT", false: "REVOKE"}

// GetCommand returns the command tag of node, or "" if it is not a statement of this package.
func GetCommand(node *pg.Node) string {
	switch node := node.Node.(type) {
	case *pg.Node_CreateStmt:
		return "CREATE TABLE"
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
		return "ALTER " + formatEnumName(node.AlterOwnerStmt.ObjectType.String(), "OBJECT_")
	case *pg.Node_CreateExtensionStmt:
		return "CREATE EXTENSION"
	case *pg.Node_CreateSchemaStmt:
		return "CREATE SCHEMA"
	case *pg.Node_AlterObjectSchemaStmt:
		return "ALTER " + formatEnumName(node.AlterObjectSchemaStmt.ObjectType.String(), "OBJECT_")
	case *pg.Node_IndexStmt:
		return "CREATE INDEX"
	case *pg.Node_AlterTableStmt:
		return "ALTER " + formatEnumName(node.AlterTableStmt.Objtype.String(), "OBJECT_")
	case *pg.Node_RenameStmt:
		return getRenameCommand(node.RenameStmt)
	case *pg.Node_AlterDatabaseSetStmt:
		return "ALTER DATABASE"
	case *pg.Node_TruncateStmt:
		return "TRUNCATE TABLE"
	case *pg.Node_DropStmt:
		return "DROP " + formatEnumName(node.DropStmt.RemoveType.String(), "OBJECT_")
	case *pg.Node_VacuumStmt:
		if node.VacuumStmt.IsVacuumcmd {
			return "VACUUM"
		}
		return "ANALYZE"
	}
	return ""
}

// Execute runs a statement for which GetCommand has a tag. After an error only Rollback and RollBackTo are legal.
func (t *Transaction) Execute(ctx context.Context, node *pg.Node, evaluation *expr.Context, isAlone bool) error {
	if t.host.GetPrincipal().Name == "" {
		return sqlerror.New(pgerrcode.InsufficientPrivilege, "the current role has been dropped or revoked")
	}
	if isAlone || !t.host.IsReadCommitted() {
		return t.executeOnce(ctx, node, evaluation, isAlone)
	}
	// After a wait for a lock, the statement starts again from what the holder has committed. It keeps its locks
	// until its last attempt.
	fenceCount := len(t.fenceRemovals)
	for isRestarted := false; ; isRestarted = true {
		initial := t.captureState()
		if err := t.executeOnce(ctx, node, evaluation, isAlone); err == nil && isRestarted {
			return t.unlockUnchangedTables(ctx, fenceCount)
		} else if !errors.Is(err, ErrChangedDuringLockWait) {
			return err
		}
		t.restoreState(initial)
		if err := t.host.RenewSnapshot(ctx); err != nil {
			return err
		}
	}
}

func (t *Transaction) executeOnce(ctx context.Context, node *pg.Node, evaluation *expr.Context, isAlone bool) error {
	t.schema = t.host.ApplySearchPath(t.schema)
	t.adoptEarlierAssignments()
	t.addedForeignKeys = nil
	s := &statement{Transaction: t, ctx: ctx, evaluation: evaluation, isAlone: isAlone}
	previous := t.schema
	err := s.executeNode(node)
	if err == nil && !isAlone {
		err = t.lockChangedTables(ctx)
	}
	if err != nil {
		return err
	}
	return t.waitForLockedTables(ctx, previous, !isAlone)
}

func (s *statement) executeNode(node *pg.Node) error {
	switch kind := node.Node.(type) {
	case *pg.Node_CreateStmt:
		return s.createTable(kind.CreateStmt)
	case *pg.Node_CreateSeqStmt:
		return s.createSequence(kind.CreateSeqStmt)
	case *pg.Node_AlterSeqStmt:
		return s.alterSequence(kind.AlterSeqStmt)
	case *pg.Node_ViewStmt:
		return s.createView(kind.ViewStmt)
	case *pg.Node_CommentStmt:
		return s.setComment(kind.CommentStmt)
	case *pg.Node_CreateRoleStmt:
		return s.createRole(kind.CreateRoleStmt)
	case *pg.Node_AlterRoleStmt:
		return s.alterRole(kind.AlterRoleStmt)
	case *pg.Node_AlterRoleSetStmt:
		return s.changeRoleSettings(kind.AlterRoleSetStmt)
	case *pg.Node_DropRoleStmt:
		return s.dropRoles(kind.DropRoleStmt)
	case *pg.Node_DropOwnedStmt:
		return s.dropOwned(kind.DropOwnedStmt)
	case *pg.Node_ReassignOwnedStmt:
		return s.reassignOwned(kind.ReassignOwnedStmt)
	case *pg.Node_GrantStmt:
		return s.changePrivileges(kind.GrantStmt)
	case *pg.Node_GrantRoleStmt:
		return s.changeMemberships(kind.GrantRoleStmt)
	case *pg.Node_AlterDefaultPrivilegesStmt:
		return s.changeDefaultPrivileges(kind.AlterDefaultPrivilegesStmt)
	case *pg.Node_AlterOwnerStmt:
		change := kind.AlterOwnerStmt
		return s.changeOwner(change.ObjectType, wrapName(change.Relation, change.Object), change.Newowner, false)
	case *pg.Node_CreateExtensionStmt:
		return checkExtension(kind.CreateExtensionStmt.Extname)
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
