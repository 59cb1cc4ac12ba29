// Package dump exports all tables at one snapshot, and restores them.
//
// A dump is an SQL script that psql can also run, on Ordex or on PostgreSQL. Its first line has the
// format version. Each table follows with its definition, its rows in COPY's text format, its other
// indexes and the next value of each identity column. Then come the database's settings. The last line
// has the number of rows, so that a truncated file is never taken for a complete one.
package dump

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"math"

	"github.com/jackc/pgx/v5"

	"ordex.invalid/ordex.git/internal/tools/sqlclient"
)

const (
	headerLine    = "-- Ordex dump, format 1\n"
	trailerFormat = "-- End of dump: %d rows\n"
	copySuffix    = " FROM STDIN;\n"
	endOfDataLine = "\\.\n"
	bufferBytes   = 1 << 20

	// These psql commands skip the settings in a PostgreSQL database with another name.
	settingsCondition = "SELECT current_database() = 'ordex' AS is_ordex"
	settingsStartLine = settingsCondition + " \\gset \\if :is_ordex\n"
	settingsEndLine   = "\\endif\n"
)

// Write writes a dump of the database at dsn to destination, and returns the number of rows.
func Write(ctx context.Context, dsn string, destination io.Writer) (rowCount int64, err error) {
	connection, err := pgx.Connect(ctx, dsn)
	if err != nil {
		return 0, err
	}
	defer connection.Close(ctx)
	if _, err := connection.Exec(ctx, "BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY"); err != nil {
		return 0, err
	}
	tables, err := queryPairs(ctx, connection, "SELECT name, definition FROM ordex_tables ORDER BY name")
	if err != nil {
		return 0, fmt.Errorf("list tables: %w", err)
	}
	// The writer keeps its first error for Flush.
	output := bufio.NewWriterSize(destination, bufferBytes)
	fmt.Fprint(output, headerLine)
	for _, table := range tables {
		tableRowCount, err := writeTable(ctx, connection, output, table)
		if err != nil {
			return 0, fmt.Errorf("dump table %q: %w", table.Name, err)
		}
		rowCount += tableRowCount
	}
	if err := writeFinalConstraints(ctx, connection, output); err != nil {
		return 0, fmt.Errorf("dump constraints: %w", err)
	}
	if err := writeDatabaseSettings(ctx, connection, output); err != nil {
		return 0, fmt.Errorf("dump database settings: %w", err)
	}
	fmt.Fprintf(output, "\n"+trailerFormat, rowCount)
	return rowCount, output.Flush()
}

// pair is a row of a name and one more column.
type pair struct{ Name, Value string }

func queryPairs(ctx context.Context, connection *pgx.Conn, text string, arguments ...string) ([]pair, error) {
	parameters := make([]any, len(arguments))
	for i, argument := range arguments {
		parameters[i] = argument
	}
	rows, _ := connection.Query(ctx, text, parameters...) // CollectRows returns the error.
	return pgx.CollectRows(rows, pgx.RowToStructByPos[pair])
}

func writeTable(ctx context.Context, connection *pgx.Conn, output io.Writer, table pair) (rowCount int64, err error) {
	name := pgx.Identifier{table.Name}.Sanitize()
	fmt.Fprintf(output, "\n%s;\nCOPY %s%s", table.Value, name, copySuffix)
	tag, err := connection.PgConn().CopyTo(ctx, output, "COPY "+name+" TO STDOUT")
	if err != nil {
		return 0, err
	}
	fmt.Fprint(output, endOfDataLine)
	indexes, err := queryPairs(ctx, connection, `SELECT indexname, indexdef FROM pg_indexes WHERE tablename = $1
		AND NOT EXISTS (SELECT 1 FROM pg_constraint WHERE conname = indexname AND contype IN ('p', 'u')) ORDER BY 1`, table.Name)
	if err != nil {
		return 0, err
	}
	for _, index := range indexes {
		fmt.Fprintf(output, "%s;\n", index.Value)
	}
	return tag.RowsAffected(), writeIdentityRestarts(ctx, connection, output, table.Name)
}

// writeIdentityRestarts makes each identity column continue after every value that it has handed out or holds.
func writeIdentityRestarts(ctx context.Context, connection *pgx.Conn, output io.Writer, tableName string) error {
	// CALL takes no parameters, so the driver quotes the name.
	rows, _ := connection.Query(ctx, "CALL ordex_list_next_identity_values($1)", pgx.QueryExecModeSimpleProtocol, tableName)
	columns, err := pgx.CollectRows(rows, pgx.RowToStructByPos[struct{ Name, NextValue, Increment string }])
	if err != nil {
		return err
	}
	for _, column := range columns {
		table, name := pgx.Identifier{tableName}.Sanitize(), pgx.Identifier{column.Name}.Sanitize()
		var next int64
		text := fmt.Sprintf("SELECT least(greatest(max(%s)::numeric + %s, %s), %d)::bigint FROM %s",
			name, column.Increment, column.NextValue, math.MaxInt64, table)
		if err := connection.QueryRow(ctx, text).Scan(&next); err != nil {
			return err
		}
		fmt.Fprintf(output, "ALTER TABLE %s ALTER COLUMN %s RESTART WITH %d;\n", table, name, next)
	}
	return nil
}

// writeFinalConstraints writes the foreign keys and the NOT VALID constraints, which must follow all rows.
func writeFinalConstraints(ctx context.Context, connection *pgx.Conn, output io.Writer) error {
	rows, _ := connection.Query(ctx, `SELECT relname, conname, pg_get_constraintdef(k.oid)
		FROM pg_constraint k JOIN pg_class t ON t.oid = conrelid WHERE contype = 'f' OR NOT convalidated ORDER BY 1, 2`)
	keys, err := pgx.CollectRows(rows, pgx.RowToStructByPos[struct{ TableName, Name, Definition string }])
	for _, key := range keys {
		fmt.Fprintf(output, "ALTER TABLE %s ADD CONSTRAINT %s %s;\n", pgx.Identifier{key.TableName}.Sanitize(), pgx.Identifier{key.Name}.Sanitize(), key.Definition)
	}
	return err
}

func writeDatabaseSettings(ctx context.Context, connection *pgx.Conn, output io.Writer) error {
	settings, err := queryPairs(ctx, connection, "CALL ordex_list_database_settings()")
	if err != nil || len(settings) == 0 {
		return err
	}
	fmt.Fprint(output, settingsStartLine)
	for _, setting := range settings {
		fmt.Fprintf(output, "ALTER DATABASE ordex SET %s = %s;\n", pgx.Identifier{setting.Name}.Sanitize(), sqlclient.QuoteText(setting.Value))
	}
	fmt.Fprint(output, settingsEndLine)
	return nil
}
