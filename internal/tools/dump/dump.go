// Package dump exports all tables and objects at one snapshot, and restores them.
//
// A dump is an SQL script that psql can also run, on Ordex or on PostgreSQL. Its first line has the
// format version. Roles, schemas and types follow, and then each table with its definition, its rows in
// COPY's text format and its other indexes. Then come the constraints that need all rows, the other
// objects, the values of the sequences, the database's settings, the refreshes of materialized views and the validation of
// constraints. The last line has the number of rows, so that a truncated file is never taken for a complete one.
package dump

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/copyformat"
	"ordex.invalid/ordex.git/internal/gateway/sql/parser"
	"ordex.invalid/ordex.git/internal/tools/sqlclient"
)

const (
	headerLine          = "-- Ordex dump, format 1\n"
	trailerFormat       = "-- End of dump: %d rows\n"
	copySuffix          = " FROM STDIN;\n"
	endOfDataLine       = "\\.\n"
	alterDatabasePrefix = "ALTER DATABASE ordex "
	bufferBytes         = 1 << 20
	// sessionStatements make the names and strings of a dump mean the same whatever the defaults of the loading session are.
	sessionStatements = "SET client_encoding = 'UTF8';\nSET standard_conforming_strings = on;\n" + setSearchPath + ";\n" + setDumpMode + ";\n"
	// setDumpMode and resetDumpMode do nothing on PostgreSQL and on a gateway that lacks the setting.
	setDumpMode   = "SELECT set_config(name, 'on', false) FROM pg_catalog.pg_settings WHERE name = '" + catalog.DumpModeSetting + "'"
	resetDumpMode = "SELECT set_config(name, 'off', false) FROM pg_catalog.pg_settings WHERE name = '" + catalog.DumpModeSetting + "'"

	// These psql commands skip the settings and privileges of the database in a PostgreSQL database with another name.
	settingsCondition = "SELECT current_database() = 'ordex' AS is_ordex"
	settingsStartLine = settingsCondition + " \\gset \\if :is_ordex\n"
	settingsEndLine   = "\\endif\n"
)

// Write writes a dump of the database at dsn to destination, and returns the number of rows.
func Write(ctx context.Context, dsn string, destination io.Writer) (rowCount int64, err error) {
	config, err := pgx.ParseConfig(dsn)
	if err != nil {
		return 0, err
	}
	sqlclient.OverrideDefaults(&config.Config)
	connection, err := pgx.ConnectConfig(ctx, config)
	if err != nil {
		return 0, err
	}
	defer connection.Close(ctx)
	if err := raiseMemoryBudget(ctx, connection.PgConn()); err != nil {
		return 0, err
	}
	if _, err := connection.Exec(ctx, "BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY; "+setSearchPath+"; "+setDumpMode); err != nil {
		return 0, err
	}
	tables, err := queryPairs(ctx, connection, "SELECT oid::regclass::text, definition FROM pg_catalog.ordex_tables ORDER BY name")
	if err != nil {
		return 0, fmt.Errorf("list tables: %w", err)
	}
	settings, err := queryPairs(ctx, connection, "CALL ordex_list_database_settings()")
	if err != nil {
		return 0, fmt.Errorf("list database settings: %w", err)
	}
	if err := checkViews(ctx, connection); err != nil {
		return 0, err
	}
	if err := reportUnportableObjects(ctx, connection); err != nil {
		return 0, fmt.Errorf("list objects that PostgreSQL refuses: %w", err)
	}
	checks, err := listMutableChecks(ctx, connection)
	if err != nil {
		return 0, fmt.Errorf("list constraints: %w", err)
	}
	definitions := map[string]string{}
	for _, check := range checks {
		definitions[check.TableName] += check.TableDefinition
	}
	// The writer keeps its first error for Flush.
	output := bufio.NewWriterSize(destination, bufferBytes)
	fmt.Fprint(output, headerLine, sessionStatements)
	var resultSettings string
	for _, setting := range settings {
		if statement := "SET " + catalog.FormatSetting(setting.Name, setting.Value) + ";\n"; strings.EqualFold(setting.Name, "timezone") {
			fmt.Fprint(output, statement) // A CHECK can depend on it.
			resultSettings += statement
		} else if affectsResults(setting.Name) {
			resultSettings += statement
		}
	}
	if err := writeStatements(ctx, connection, output, "SELECT statement FROM pg_catalog.ordex_dump_statements WHERE NOT is_after_tables"); err != nil {
		return 0, fmt.Errorf("dump objects: %w", err)
	}
	for _, table := range tables {
		table.Value = cmp.Or(definitions[table.Name], table.Value)
		tableRowCount, err := writeTable(ctx, connection, output, table)
		if err != nil {
			return 0, fmt.Errorf("dump table %q: %w", table.Name, err)
		}
		rowCount += tableRowCount
	}
	for _, check := range checks {
		if err := check.writeAddition(output); err != nil {
			return 0, err
		}
	}
	if err := writeStatements(ctx, connection, output, finalConstraintsQuery); err != nil {
		return 0, fmt.Errorf("dump constraints: %w", err)
	}
	if err := writeStatements(ctx, connection, output, laterStatementsQuery, false); err != nil {
		return 0, fmt.Errorf("dump objects: %w", err)
	}
	if err := writeSequenceValues(ctx, connection, output); err != nil {
		return 0, fmt.Errorf("dump sequences: %w", err)
	}
	writeDatabaseSettings(output, settings)
	fmt.Fprint(output, resetDumpMode, ";\n", resultSettings)
	// These come last, since the rows or the clock can make one fail, and psql may then stop.
	if err := writeStatements(ctx, connection, output, laterStatementsQuery, true); err != nil {
		return 0, fmt.Errorf("dump materialized views: %w", err)
	}
	for _, check := range checks {
		if err := check.writeValidation(ctx, connection, output, "SET timezone = 'UTC';"+resultSettings); err != nil {
			return 0, fmt.Errorf("evaluate constraint %s of table %s: %w", check.Name, check.TableName, err)
		}
	}
	fmt.Fprintf(output, "\n"+trailerFormat, rowCount)
	return rowCount, output.Flush()
}

// pair is a row of a name and one more column.
type pair struct{ Name, Value string }

func queryPairs(ctx context.Context, connection *pgx.Conn, text string) ([]pair, error) {
	rows, _ := connection.Query(ctx, text) // CollectRows returns the error.
	return pgx.CollectRows(rows, pgx.RowToStructByPos[pair])
}

// writeStatements writes the statements that query returns.
func writeStatements(ctx context.Context, connection *pgx.Conn, output io.Writer, query string, arguments ...any) error {
	var statement string
	rows, _ := connection.Query(ctx, query, arguments...) // ForEachRow returns the error.
	_, err := pgx.ForEachRow(rows, []any{&statement}, func() error { return writeStatement(output, statement) })
	return err
}

// writeStatement refuses text that is not exactly one statement. Every role can put names and expressions into it, and a
// superuser runs it.
func writeStatement(output io.Writer, text string) error {
	statements, err := parser.Parse(text + ";\nSELECT")
	if err == nil && (len(statements) != 2 || statements[1].Text != "SELECT") {
		err = errors.New("it is not a single statement")
	}
	if err != nil {
		return fmt.Errorf("the definition %q cannot be loaded: %w", text, err)
	}
	text += ";\n"
	if strings.HasPrefix(text, catalog.DatabaseGrantPrefix) {
		text = settingsStartLine + text + settingsEndLine
	}
	_, err = io.WriteString(output, text)
	return err
}

// writeTable takes the quoted name and the definition of a table.
func writeTable(ctx context.Context, connection *pgx.Conn, output io.Writer, table pair) (rowCount int64, err error) {
	if err := writeStatement(output, "\n"+table.Value); err != nil {
		return 0, err
	}
	fmt.Fprintf(output, "COPY %s%s", table.Name, copySuffix)
	tag, err := connection.PgConn().CopyTo(ctx, rowWriter{output}, "COPY "+table.Name+" TO STDOUT")
	if err != nil {
		return 0, err
	}
	fmt.Fprint(output, endOfDataLine)
	return tag.RowsAffected(), writeStatements(ctx, connection, output, `SELECT pg_get_indexdef(indexrelid) FROM pg_catalog.pg_index WHERE indrelid = $1::text::regclass
		AND NOT EXISTS (SELECT FROM pg_catalog.pg_constraint WHERE conrelid = indrelid AND conindid = indexrelid AND contype IN ('p', 'u')) ORDER BY 1`, table.Name)
}

// rowWriter gets one row of COPY data in each call, and refuses a row that COPY could not read.
type rowWriter struct{ output io.Writer }

func (w rowWriter) Write(row []byte) (int, error) {
	if len(row) > copyformat.MaxRowBytes {
		return 0, fmt.Errorf("a row has %d bytes of text, but a restore accepts at most %d; use ordex backup", len(row), copyformat.MaxRowBytes)
	}
	return w.output.Write(row)
}

// laterStatementsQuery gives the statements after the tables: each REFRESH if $1 is true, and otherwise the others.
const laterStatementsQuery = "SELECT statement FROM pg_catalog.ordex_dump_statements WHERE is_after_tables AND starts_with(statement, '" + catalog.RefreshPrefix + "') = $1"

// finalConstraintsQuery gives the foreign keys and the NOT VALID constraints, which must follow all rows.
const finalConstraintsQuery = `SELECT 'ALTER TABLE ' || conrelid::regclass::text || ' ADD CONSTRAINT ' || quote_ident(conname) || ' ' || pg_get_constraintdef(oid)
	FROM pg_catalog.pg_constraint WHERE contype = 'f' OR NOT convalidated ORDER BY 1`

// affectsResults reports whether the result of a materialized view or a CHECK can depend on a setting of the database.
// The session of a load began without those settings.
func affectsResults(settingName string) bool {
	name := strings.ToLower(settingName)
	isCustom := strings.Contains(name, ".") && !strings.HasPrefix(name, "ordex.")
	return isCustom || slices.Contains([]string{"timezone", "datestyle", "intervalstyle", "extra_float_digits", "bytea_output", "default_text_search_config"}, name)
}

func writeDatabaseSettings(output io.Writer, settings []pair) {
	if len(settings) == 0 {
		return
	}
	fmt.Fprint(output, settingsStartLine)
	for _, setting := range settings {
		fmt.Fprintf(output, "%sSET %s;\n", alterDatabasePrefix, catalog.FormatSetting(setting.Name, setting.Value))
	}
	fmt.Fprint(output, settingsEndLine)
}
