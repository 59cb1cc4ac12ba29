package ddl

import (
	"context"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/data/expr"
)

// statement is the execution of one schema statement.
type statement struct {
	*Transaction
	ctx        context.Context
	evaluation *expr.Context
	// isAlone reports that the transaction has no other statement, so a step may commit by itself.
	isAlone bool
}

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
	case *pg.Node_CommentStmt:
		return "COMMENT"
	case *pg.Node_CreateSchemaStmt:
		return "CREATE SCHEMA"
	case *pg.Node_AlterObjectSchemaStmt:
		return "ALTER " + formatEnumName(node.AlterObjectSchemaStmt.ObjectType.String(), "OBJECT_")
	case *pg.Node_IndexStmt:
		return "CREATE INDEX"
	case *pg.Node_AlterTableStmt:
		return "ALTER TABLE"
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
	t.schema = t.host.ApplySearchPath(t.schema)
	s := &statement{Transaction: t, ctx: ctx, evaluation: evaluation, isAlone: isAlone}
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
	case *pg.Node_CreateSchemaStmt:
		return s.createSchema(kind.CreateSchemaStmt)
	case *pg.Node_AlterObjectSchemaStmt:
		return s.changeSchema(kind.AlterObjectSchemaStmt)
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
