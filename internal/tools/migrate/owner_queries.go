package migrate

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"ordex.invalid/ordex.git/internal/tools/sqlclient"
)

// The source's planner evaluates the immutable functions in a table's indexes, statistics objects and constraints, as the role of the query.
// A superuser therefore queries the table of another role in a temporary SECURITY DEFINER function of that role, where SET ROLE and
// RESET ROLE fail. A rollback then undoes the settings and objects that such code has left, and DEALLOCATE its prepared statements.

const (
	// skipEventTriggers applies to the transaction, and before version 17 not to ENABLE ALWAYS or ENABLE REPLICA.
	skipEventTriggers = `SET LOCAL session_replication_role = replica; SELECT set_config(name, 'off', true) FROM pg_settings WHERE name = 'event_triggers';`
	// createOwnerFunction takes the OID and the name of a role. The code of another role must not be able to call the function.
	createOwnerFunction = `CREATE FUNCTION pg_temp.query_as_%[1]d(text) RETURNS SETOF record SECURITY DEFINER LANGUAGE plpgsql AS 'BEGIN RETURN QUERY EXECUTE $1; END';
		REVOKE ALL ON FUNCTION pg_temp.query_as_%[1]d FROM PUBLIC; %[3]s ALTER FUNCTION pg_temp.query_as_%[1]d OWNER TO %[2]s;`
	// leafOwnersQuery takes the names of tables, and gives the leafOwner of each that does not belong to a superuser.
	// It gives none if an event trigger would fire despite skipEventTriggers, since its writes could make each comparison fail.
	leafOwnersQuery = `SELECT coalesce(json_object_agg(name, json_build_object('OID', relowner::bigint, 'Name', relowner::regrole, 'ViewName', CASE
			WHEN relrowsecurity AND relforcerowsecurity OR NOT has_table_privilege(relowner, c.oid, 'SELECT') OR NOT has_schema_privilege(relowner, relnamespace, 'USAGE')
			THEN 'pg_temp.rows_' || c.oid END)), '{}')
		FROM unnest($1::text[]) name JOIN pg_class c ON c.oid = to_regclass(name) JOIN pg_roles r ON r.oid = relowner WHERE NOT rolsuper
			AND NOT EXISTS (SELECT FROM pg_event_trigger WHERE current_setting('event_triggers', true) IS NULL AND evtenabled IN ('A', 'R') AND evtevent ~ '^ddl_'
				AND coalesce(evttags && '{CREATE FUNCTION, ALTER FUNCTION, CREATE VIEW, GRANT, REVOKE}', true))`
	// treeOwnerQuery takes the name of a table. It gives the first owner of that or its descendants that is no superuser, or null.
	treeOwnerQuery = `WITH RECURSIVE tree (id, depth) AS (SELECT $1::text::regclass::oid, 0 UNION SELECT inhrelid, depth + 1 FROM tree JOIN pg_inherits ON inhparent = id)
		SELECT (SELECT json_build_object('OID', relowner::bigint, 'Name', relowner::regrole)
			FROM tree JOIN pg_class c ON c.oid = id JOIN pg_roles r ON r.oid = relowner WHERE NOT rolsuper ORDER BY depth, id LIMIT 1)`
)

// tableOwner is a role of the source that is no superuser.
type tableOwner struct {
	OID  uint32
	Name string
}

func (o tableOwner) formatCreateFunction() string {
	return fmt.Sprintf(createOwnerFunction, o.OID, o.Name, fmt.Sprintf(revokeDefaultGrants, fmt.Sprintf("ALL ON FUNCTION pg_temp.query_as_%d", o.OID)))
}

// formatCreateView returns the statements that let only o read the result of query, with the privileges of the current role.
func (o tableOwner) formatCreateView(name, query string) string {
	return fmt.Sprintf("CREATE VIEW %[1]s AS %[2]s; %[3]s GRANT SELECT ON %[1]s TO %[4]s;", name, query, fmt.Sprintf(revokeDefaultGrants, "ALL ON "+name), o.Name)
}

// formatQuery returns a query that runs query as o. columnDefinitions has the names and types of its result.
func (o tableOwner) formatQuery(query, columnDefinitions string) string {
	return fmt.Sprintf("SELECT * FROM pg_temp.query_as_%d(%s) AS result (%s)", o.OID, sqlclient.QuoteText(query), columnDefinitions)
}

func isSuperuser(connection *pgx.Conn) bool {
	return connection.PgConn().ParameterStatus("is_superuser") == "on"
}

// queryTableValue is queryValue for a query of the source's table tableName, whose result has the type typeName. The session may be in a transaction.
func queryTableValue[T any](ctx context.Context, source *pgx.Conn, tableName, typeName, query string) (value T, err error) {
	var owner *tableOwner
	if isSuperuser(source) {
		if owner, err = queryValue[*tableOwner](ctx, source, treeOwnerQuery, tableName); err != nil {
			return value, err
		}
	}
	if owner == nil {
		return queryValue[T](ctx, source, query)
	}
	begin, rollback := "BEGIN;", "ROLLBACK"
	if source.PgConn().TxStatus() != 'I' {
		begin, rollback = "SAVEPOINT owner_query;", "ROLLBACK TO owner_query; RELEASE owner_query"
	}
	const viewName = "pg_temp.owner_query"
	err = executeStatement(ctx, source, begin+skipEventTriggers+owner.formatCreateFunction()+owner.formatCreateView(viewName, query)+"SET LOCAL transaction_read_only = on")
	if err == nil {
		value, err = queryValue[T](ctx, source, owner.formatQuery("TABLE "+viewName, "value "+typeName))
	}
	return value, cmp.Or(err, executeStatement(ctx, source, rollback), source.DeallocateAll(ctx))
}

// leafOwner reads a table or a partition in a snapshot.
type leafOwner struct {
	tableOwner
	// ViewName is set if the role cannot read all rows without a view.
	ViewName string
}

// createOwnerFunctions precedes the transaction of a snapshot, which is read-only. It returns the owners of the leaves of tables by their names.
func createOwnerFunctions(ctx context.Context, source *pgx.Conn, tables []*table) (map[string]leafOwner, error) {
	var names []string
	for _, t := range tables {
		for _, m := range t.Members {
			if m.IsLeaf {
				names = append(names, m.Name)
			}
		}
	}
	if len(names) == 0 || !isSuperuser(source) {
		return nil, nil
	}
	owners, err := queryValue[map[string]leafOwner](ctx, source, leafOwnersQuery, names)
	hasFunction := map[uint32]bool{}
	for name, owner := range owners {
		statements := ""
		if !hasFunction[owner.OID] {
			hasFunction[owner.OID], statements = true, owner.formatCreateFunction()
		}
		if owner.ViewName != "" {
			statements += owner.formatCreateView(owner.ViewName, "SELECT ctid, * FROM ONLY "+name)
		}
		if err == nil && statements != "" {
			// The function's result is buffered in a file.
			err = executeStatement(ctx, source, "SET temp_file_limit = -1;"+skipEventTriggers+statements)
		}
	}
	return owners, err
}

// dropViews ends the snapshot, and drops each view in its own transaction. The source would drop all in one at the end of the session,
// which can exhaust its lock table. After an error, the remaining views are left to that.
func (s *snapshot) dropViews(ctx context.Context, source *pgx.Conn) {
	if len(s.owners) == 0 || executeStatement(ctx, source, "ROLLBACK; BEGIN") != nil {
		return
	}
	// Before version 17, DROP VIEW can fire an event trigger despite skipEventTriggers. The end of the session fires none.
	if hasTrigger, err := queryValue[bool](ctx, source, `SELECT EXISTS (SELECT FROM pg_event_trigger WHERE current_setting('event_triggers', true) IS NULL
		AND evtenabled IN ('A', 'R') AND coalesce('DROP VIEW' = ANY (evttags), true))`); hasTrigger || err != nil {
		return
	}
	for _, owner := range s.owners {
		if owner.ViewName != "" && executeStatement(ctx, source, "ROLLBACK; BEGIN;"+skipEventTriggers+"DROP VIEW IF EXISTS "+owner.ViewName+"; COMMIT AND CHAIN") != nil {
			return
		}
	}
}

// formatLeafQuery returns a query for the columns of t in its leaf leafName. clauses follow the name of the relation.
func (s *snapshot) formatLeafQuery(t *table, leafName, clauses string) string {
	owner, hasOwner := s.owners[leafName]
	query := fmt.Sprintf("SELECT %s FROM ONLY %s %s", formatColumnNames(t.Columns, ""), cmp.Or(owner.ViewName, leafName), clauses)
	if !hasOwner {
		return query
	}
	var definitions []string
	for _, c := range t.Columns {
		definitions = append(definitions, quoteName(c.Name)+" "+t.getSourceType(c.Name))
	}
	return owner.formatQuery(query, strings.Join(definitions, ", "))
}

// formatSampleQuery reads one in sampleRowInterval rows of blockFraction of a leaf. A view has no TABLESAMPLE.
func (s *snapshot) formatSampleQuery(t *table, leafName string, blockFraction float64) string {
	if s.owners[leafName].ViewName != "" {
		return s.formatLeafQuery(t, leafName, fmt.Sprintf("WHERE random() * %d < %g", sampleRowInterval, blockFraction))
	}
	return s.formatLeafQuery(t, leafName, fmt.Sprintf("TABLESAMPLE SYSTEM (%g) WHERE random() * %d < 1", 100*blockFraction, sampleRowInterval))
}

func (t *table) getSourceType(columnName string) string {
	return t.SourceColumns[slices.IndexFunc(t.SourceColumns, func(c sourceColumn) bool { return c.Name == columnName })].Type
}
