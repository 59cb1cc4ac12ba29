package migrate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/tools/sqlclient"
)

const (
	// repairStatements takes the rows of a table, its columns, their values in the staged rows, the staging table, the table's name, and
	// a table for the deleted rows. Rows are paired by their text, and equal ones by their number.
	repairStatements = `WITH deleted AS (DELETE FROM %[1]s WHERE (tableoid, ctid) IN (SELECT table_id, row_id FROM (
				SELECT *, row_number() OVER (PARTITION BY line) AS number FROM (SELECT tableoid, ctid, ROW(%[2]s)::text COLLATE "C" FROM %[1]s) r (table_id, row_id, line)) actual
			LEFT JOIN (SELECT ROW(%[3]s)::text COLLATE "C", count(*) FROM %[4]s GROUP BY 1) expected (line, row_count) USING (line) WHERE number > coalesce(row_count, 0))
			RETURNING *) INSERT INTO %[6]s TABLE deleted;
		INSERT INTO %[5]s (%[2]s) OVERRIDING SYSTEM VALUE SELECT %[3]s FROM (
				SELECT *, row_number() OVER (PARTITION BY line) AS number FROM (SELECT *, ROW(%[3]s)::text COLLATE "C" AS line FROM %[4]s) r) expected
			LEFT JOIN (SELECT ROW(%[2]s)::text COLLATE "C", count(*) FROM %[1]s GROUP BY 1) actual (line, row_count) USING (line) WHERE number > coalesce(row_count, 0);
		SELECT true`
	// isEquivalentQuery takes the same, and compares by the source's operators.
	isEquivalentQuery = `SELECT (SELECT count(*) FROM %[1]s) = (SELECT count(*) FROM %[4]s) AND NOT EXISTS (SELECT %[2]s FROM %[1]s EXCEPT ALL SELECT %[3]s FROM %[4]s)`

	// runAsOwnerStatements takes a schema, SQL as a literal, and a role. The refresh of a materialized view is a
	// security-restricted operation, so the functions that the role has put on its table cannot act as the superuser.
	runAsOwnerStatements = `DROP FUNCTION IF EXISTS %[1]s.run CASCADE; CREATE FUNCTION %[1]s.run() RETURNS boolean LANGUAGE sql AS %[2]s;
		GRANT EXECUTE ON FUNCTION %[1]s.run TO %[3]s; CREATE MATERIALIZED VIEW %[1]s.result AS SELECT %[1]s.run() WITH NO DATA;
		ALTER MATERIALIZED VIEW %[1]s.result OWNER TO %[3]s; REFRESH MATERIALIZED VIEW %[1]s.result`

	// revokeGrantsQuery takes a table, and gives the statements that leave only its owner with privileges. Default privileges may have granted others.
	revokeGrantsQuery = `SELECT DISTINCT format('REVOKE ALL ON %s FROM %s CASCADE;', oid::regclass, CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END)
		FROM pg_class, aclexplode(relacl) WHERE oid = $1::text::regclass AND grantee <> relowner`
	// keepDeletedRowsStatements takes the table deleted_rows, a schema, and its name there.
	// It was unlogged so far, since the subscribers of a publication of all tables would stop at its rows.
	keepDeletedRowsStatements = `ALTER TABLE %[1]s SET LOGGED; ALTER TABLE %[1]s SET SCHEMA %[2]s; ALTER TABLE %[2]s.deleted_rows RENAME TO %[3]s`
)

// repairDifferences is findDifference for a failback, while the target is locked. It first corrects the tables without a key,
// where a subscription takes any row that is equal in all of the source's columns, and so can miss a row or change another.
func (s *session) repairDifferences(ctx context.Context, tables []*table) (string, error) {
	results, err := s.compareAllTables(ctx, tables, map[string]*TableResult{})
	var repairedTables []*table
	for index, result := range results {
		if len(result.Differences) == 0 {
			continue
		}
		if isRepaired, err := s.repairTable(ctx, tables[index]); err != nil || !isRepaired {
			return result.describeDifference(), err
		}
		s.reportProgress("The subscription could not identify some rows of table %s. The source now has those of Ordex", result.Name)
		repairedTables = append(repairedTables, tables[index])
	}
	if err != nil {
		return "", err
	}
	return s.findDifference(ctx, repairedTables)
}

// repairTable leaves a difference that the lack of a key does not explain, since the source may have the only copy of those rows.
func (s *session) repairTable(ctx context.Context, t *table) (isRepaired bool, err error) {
	isOnlyInSource := func(c sourceColumn) bool {
		return c.Generation == "" && !slices.Contains(listColumnNames(t.Columns), c.Name)
	}
	// The text of a tsquery omits the grouping of a & (b & c), but its equality does not.
	hasInexactText := slices.ContainsFunc(t.SourceColumns, func(c sourceColumn) bool {
		return strings.TrimSuffix(cmp.Or(c.BaseType, c.Type), "[]") == "tsquery" && (t.needsAllOldValues() || slices.Contains(t.Key, c.Name))
	})
	if len(t.Columns) == 0 || !t.needsAllOldValues() && !hasInexactText || t.schemaDifferences != nil || slices.ContainsFunc(t.SourceColumns, isOnlyInSource) {
		return false, nil
	}
	hasFence, err := s.hasFence(ctx)
	if err != nil && !errors.Is(err, errUntrustedSchema) {
		return false, err
	}
	mayHaveMissedRows := hasFence && slices.ContainsFunc(s.listTables(), func(original *table) bool {
		return original.Members[0].OID == t.Members[0].OID && (hasInexactText || !slices.Equal(original.SourceColumns, t.SourceColumns))
	})
	err = s.runSourceTransaction(ctx, func() (err error) {
		isRepaired, err = s.replaceRows(ctx, t, mayHaveMissedRows)
		return err
	})
	if hasCode(err, pgerrcode.UndefinedFunction, pgerrcode.FeatureNotSupported) {
		return false, nil // The source cannot compare these types.
	} else if err != nil {
		return false, fmt.Errorf("copy table %s to the source: %w", t.Name, err)
	}
	return isRepaired, nil
}

// replaceRows runs in a transaction of the source. Unless acceptsAnyDifference, it requires rows that are equal there.
func (s *session) replaceRows(ctx context.Context, t *table, acceptsAnyDifference bool) (isReplaced bool, err error) {
	owner, err := queryValue[string](ctx, s.source, "SELECT relowner::regrole::text FROM pg_class WHERE oid = $1", t.Members[0].OID)
	if err != nil {
		return false, err
	}
	var definitions, values []string
	for index, c := range t.Columns {
		definitions, values = append(definitions, fmt.Sprintf("c%d text", index)), append(values, fmt.Sprintf("c%d::%s", index, t.getSourceType(c.Name)))
	}
	schemaName := s.getFailbackName()
	stagingName, deletedName, ownRows := schemaName+".target_rows", schemaName+".deleted_rows", t.Name
	if t.Members[0].IsLeaf {
		ownRows = "ONLY " + t.Name // A table that inherits from it is migrated by itself.
	}
	if err := s.createMissingSchema(ctx, schemaName); err != nil {
		return false, err
	}
	// As in the subscription, ordinary triggers and the actions of foreign keys are off.
	err = executeStatement(ctx, s.source, fmt.Sprintf(`SET LOCAL session_replication_role = replica; GRANT USAGE ON SCHEMA %[1]s TO %[4]s;
		CREATE UNLOGGED TABLE %[2]s (%[3]s); GRANT SELECT ON %[2]s TO %[4]s; CREATE UNLOGGED TABLE %[5]s AS TABLE %[6]s WITH NO DATA; GRANT INSERT ON %[5]s TO %[4]s`,
		schemaName, stagingName, strings.Join(definitions, ", "), owner, deletedName, t.Name))
	if err != nil {
		return false, err
	}
	if err := s.copyToSource(ctx, t.formatTargetQuery(), stagingName); err != nil {
		return false, err
	}
	runAsOwner := func(template string) (bool, error) {
		script := fmt.Sprintf(template, ownRows, formatColumnNames(t.Columns, ""), strings.Join(values, ", "), stagingName, t.Name, deletedName)
		if err := executeStatement(ctx, s.source, fmt.Sprintf(runAsOwnerStatements, schemaName, sqlclient.QuoteText(script), owner)); err != nil {
			return false, err
		}
		// The owner's code may have put a statistics object on the result.
		return queryTableValue[bool](ctx, s.source, schemaName+".result", "boolean", "TABLE "+schemaName+".result")
	}
	if isReplaced = acceptsAnyDifference; !isReplaced {
		isReplaced, err = runAsOwner(isEquivalentQuery)
	}
	if isReplaced {
		isReplaced, err = runAsOwner(repairStatements)
	}
	if err == nil {
		err = executeStatement(ctx, s.source, "DROP FUNCTION "+schemaName+".run CASCADE; DROP TABLE "+stagingName)
	}
	if err != nil {
		return false, err
	}
	return isReplaced, s.keepDeletedRows(ctx, t, deletedName)
}

// getDeletedRowsSchemaName names the schema of the source with the rows that a failback has deleted there. Only the user drops it.
func (s *session) getDeletedRowsSchemaName() string {
	return "ordex_deleted_" + strings.TrimPrefix(s.state.name, namePrefix)
}

// keepDeletedRows keeps the table deletedName unless it is empty, since a row that was written only to the source looks like a missed deletion.
func (s *session) keepDeletedRows(ctx context.Context, t *table, deletedName string) error {
	if hasRows, err := queryValue[bool](ctx, s.source, "SELECT EXISTS (TABLE "+deletedName+")"); err != nil {
		return err
	} else if !hasRows {
		return executeStatement(ctx, s.source, "DROP TABLE "+deletedName)
	}
	// The OID makes the name unique, and comes first since a long name is truncated.
	name, err := queryValue[string](ctx, s.source, "SELECT quote_ident(format('rows_%s_%s', $1::text::regclass::oid, $2::text)::name)", deletedName, t.RelationName)
	if err != nil {
		return err
	}
	revocations, err := queryValues[string](ctx, s.source, revokeGrantsQuery, deletedName)
	if err != nil {
		return err
	}
	if err := s.createMissingSchema(ctx, s.getDeletedRowsSchemaName()); err != nil {
		return err
	}
	return executeStatement(ctx, s.source, strings.Join(revocations, "")+fmt.Sprintf(keepDeletedRowsStatements, deletedName, s.getDeletedRowsSchemaName(), name))
}

// reportDeletedRows includes those of an earlier command, which may have been killed before its report.
func (s *session) reportDeletedRows(ctx context.Context) error {
	names, err := queryValues[string](ctx, s.source, "SELECT oid::regclass::text FROM pg_class WHERE relnamespace = to_regnamespace($1) AND relkind = 'r' ORDER BY oid",
		s.getDeletedRowsSchemaName())
	for _, name := range names {
		s.reportProgress("Table %s of the source has rows that the failback has deleted there, since Ordex lacks them. "+
			"Insert those again that were written only to the source, and then drop it", name)
	}
	return err
}

// copyToSource inserts the result of query in the target into tableName.
func (s *session) copyToSource(ctx context.Context, query, tableName string) error {
	reader, writer := io.Pipe()
	readResult := make(chan error, 1)
	go func() {
		_, err := s.target.PgConn().CopyTo(ctx, writer, "COPY ("+query+") TO STDOUT")
		writer.CloseWithError(err)
		readResult <- err
	}()
	_, err := s.source.PgConn().CopyFrom(ctx, reader, "COPY "+tableName+" FROM STDIN")
	reader.CloseWithError(err)
	return cmp.Or(<-readResult, err, executeStatement(ctx, s.source, "ANALYZE "+tableName))
}
