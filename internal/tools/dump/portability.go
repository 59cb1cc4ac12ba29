package dump

import (
	"context"
	"log/slog"
	"slices"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/syntaxtree"
	"ordex.invalid/ordex.git/internal/tools/sqlclient"
)

// unportableObjectsQuery describes the objects that Ordex accepts and PostgreSQL refuses, however a dump spells them.
const unportableObjectsQuery = `WITH relations AS (
		SELECT c.oid, relname, relkind, relnamespace, relowner, quote_ident(nspname) || '.' || quote_ident(relname) AS name
		FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace WHERE nspname NOT IN ('pg_catalog', 'information_schema'))
	SELECT 'column ' || name || '.' || attname::text, 'a system column has that name'
		FROM relations r JOIN pg_catalog.pg_attribute ON attrelid = r.oid
		WHERE relkind = 'r' AND attnum > 0 AND attname IN ('tableoid', 'cmax', 'xmax', 'cmin', 'xmin', 'ctid')
	UNION ALL SELECT 'relation ' || name, 'an enum has that name'
		FROM relations JOIN pg_catalog.pg_type ON typnamespace = relnamespace AND typname = relname WHERE typtype = 'e' AND relkind IN ('r', 'v', 'S')
	UNION ALL SELECT 'sequence ' || s.name, 'its table has another schema or owner'
		FROM relations s JOIN pg_catalog.pg_depend ON objid = s.oid JOIN relations t ON t.oid = refobjid
		WHERE s.relkind = 'S' AND refobjsubid > 0 AND (s.relnamespace <> t.relnamespace OR s.relowner <> t.relowner)
	ORDER BY 1`

func reportUnportableObject(object, reason string) {
	slog.Warn("Ordex loads this dump, but PostgreSQL will refuse an object", "object", object, "reason", reason)
}

func reportUnportableObjects(ctx context.Context, connection *pgx.Conn) error {
	objects, err := queryPairs(ctx, connection, unportableObjectsQuery)
	for _, object := range objects {
		reportUnportableObject(object.Name, object.Value)
	}
	if err != nil {
		return err
	}
	return reportUnresolvedLiterals(ctx, connection)
}

// reportUnresolvedLiterals finds the views that cast a name to regclass before the dump has created its relation.
func reportUnresolvedLiterals(ctx context.Context, connection *pgx.Conn) error {
	rows, _ := connection.Query(ctx, "SELECT statement FROM pg_catalog.ordex_dump_statements WHERE starts_with(statement, 'CREATE VIEW ')")
	statements, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if err != nil {
		return err
	}
	laterViews := map[objectName]bool{}
	for _, statement := range slices.Backward(statements) {
		tree, err := pg.Parse(statement)
		if err != nil {
			return err
		}
		_, view := getCreatedObject(tree.Stmts[0].Stmt)
		laterViews[view] = true
		for _, literal := range listRegclassLiterals(tree.Stmts[0].Stmt) {
			relation := objectName{kind: relationKind}
			err := runInSavepoint(ctx, connection, func() error {
				return connection.QueryRow(ctx, `SELECT nspname::text, relname::text FROM pg_catalog.pg_class c
					JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace WHERE c.oid = $1::text::regclass`, literal).Scan(&relation.schema, &relation.name)
			})
			if laterViews[relation] || sqlclient.GetSQLState(err) == pgerrcode.UndefinedTable {
				reportUnportableObject("view "+catalog.FormatQualifiedName(view.schema, view.name), "relation "+literal+" does not exist when it is created")
			}
		}
	}
	return nil
}

func listRegclassLiterals(root *pg.Node) (literals []string) {
	syntaxtree.Walk(root, func(node *pg.Node) bool {
		literal, typeName := node.GetTypeCast().GetArg().GetAConst().GetSval(), node.GetTypeCast().GetTypeName()
		if literal != nil && len(typeName.ArrayBounds) == 0 && typeName.Names[len(typeName.Names)-1].GetString_().GetSval() == "regclass" {
			literals = append(literals, literal.Sval)
		}
		return true
	})
	return literals
}
