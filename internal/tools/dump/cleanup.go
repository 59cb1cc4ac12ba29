package dump

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/tools/sqlclient"
)

const cleanupTimeout = time.Minute

// getCreatedObject returns an empty command unless node creates an object. command is the word for it after DROP.
func getCreatedObject(node *pg.Node) (command string, object objectName) {
	nameRelation := func(relation *pg.RangeVar) objectName {
		return objectName{relationKind, cmp.Or(relation.Schemaname, catalog.PublicSchemaName), relation.Relname}
	}
	switch {
	case node.GetCreateStmt() != nil:
		return "TABLE", nameRelation(node.GetCreateStmt().Relation)
	case node.GetViewStmt() != nil:
		return "VIEW", nameRelation(node.GetViewStmt().View)
	case node.GetCreateTableAsStmt().GetObjtype() == pg.ObjectType_OBJECT_MATVIEW:
		return "MATERIALIZED VIEW", nameRelation(node.GetCreateTableAsStmt().Into.Rel)
	case node.GetCreateSeqStmt() != nil:
		return "SEQUENCE", nameRelation(node.GetCreateSeqStmt().Sequence)
	case node.GetCreateEnumStmt() != nil:
		parts := append([]*pg.Node{pg.MakeStrNode(catalog.PublicSchemaName)}, node.GetCreateEnumStmt().TypeName...)
		return typeKind, objectName{typeKind, parts[len(parts)-2].GetString_().GetSval(), parts[len(parts)-1].GetString_().GetSval()}
	case node.GetCreateSchemaStmt() != nil:
		return schemaKind, objectName{kind: schemaKind, name: node.GetCreateSchemaStmt().Schemaname}
	case node.GetCreatePublicationStmt() != nil:
		return publicationKind, objectName{kind: publicationKind, name: node.GetCreatePublicationStmt().Pubname}
	case node.GetCreateRoleStmt() != nil:
		return roleKind, objectName{kind: roleKind, name: node.GetCreateRoleStmt().Role}
	}
	return "", object
}

// recordCreation takes the result of the statement that creates object. Unless that is a refusal, it may have committed.
func (r *restorer) recordCreation(command string, object objectName, result error) {
	if code := sqlclient.GetSQLState(result); r.existing[object] || object == publicSchema && r.hasPublicSchema || code != "" && !isOutcomeUnknown(code) {
		return
	}
	if object.kind == roleKind {
		r.createdRoleNames = append(r.createdRoleNames, pgx.Identifier{object.name}.Sanitize())
	}
	if object.kind == publicationKind {
		r.dropStatements = slices.Insert(r.dropStatements, 0, "DROP PUBLICATION IF EXISTS "+pgx.Identifier{object.name}.Sanitize())
	} else if object.schema == "" {
		r.lastDropStatements = slices.Insert(r.lastDropStatements, 0, "DROP "+command+" IF EXISTS "+pgx.Identifier{object.name}.Sanitize())
	} else {
		r.dropStatements = slices.Insert(r.dropStatements, 0, "DROP "+command+" IF EXISTS "+pgx.Identifier{object.schema, object.name}.Sanitize()+" CASCADE")
	}
}

func isOutcomeUnknown(code string) bool {
	return code == pgerrcode.StatementCompletionUnknown || pgerrcode.IsConnectionException(code) || pgerrcode.IsOperatorIntervention(code)
}

// delayCancellation returns a context that ends cleanupTimeout after ctx, for a statement whose outcome must be known.
func delayCancellation(ctx context.Context) (context.Context, context.CancelFunc) {
	delayed, cancel := context.WithCancel(context.WithoutCancel(ctx))
	stop := context.AfterFunc(ctx, func() { time.AfterFunc(cleanupTimeout, cancel) })
	return delayed, func() {
		stop()
		cancel()
	}
}

// dropCreatedObjects uses its own connection and timeout, since the failure may have ended the others.
func (r *restorer) dropCreatedObjects(ctx context.Context, dsn string) error {
	if len(r.dropStatements)+len(r.lastDropStatements) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
	defer cancel()
	connection, err := sqlclient.Connect(ctx, dsn)
	if err == nil {
		defer connection.Close(ctx)
	}
	transactions := []string{strings.Join(r.dropStatements, "; "), strings.Join(r.lastDropStatements, "; ")}
	for i, statement := range transactions {
		if err == nil {
			err = connection.Exec(ctx, statement).Close()
		}
		if err != nil {
			return fmt.Errorf("the incomplete objects remain, so run `%s` before the next attempt: %w", strings.Trim(strings.Join(transactions[i:], "; "), "; "), err)
		}
	}
	return nil
}
