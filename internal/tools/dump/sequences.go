package dump

import (
	"context"
	"fmt"
	"io"

	"github.com/jackc/pgx/v5"

	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/sequence"
	"ordex.invalid/ordex.git/internal/tools/sqlclient"
)

// dumpedSequence is a row of sequencesQuery.
type dumpedSequence struct {
	Name                string
	Increment, Min, Max int64
	// LimitQuery gives the last value, in the sequence's direction, of the integer column that owns it, unless it cycles.
	LimitQuery string
	// TableAndColumn is the column of which it is the only sequence. It has another name after a load if this one is taken.
	TableAndColumn []string
}

const sequencesQuery = `SELECT seqrelid::regclass::text, seqincrement, seqmin, seqmax, coalesce((
		SELECT 'SELECT ' || CASE WHEN seqincrement > 0 THEN 'max(' ELSE 'min(' END || quote_ident(attname) || ') FROM ' || attrelid::regclass::text ||
			' WHERE ' || quote_ident(attname) || ' BETWEEN ' || seqmin || ' AND ' || seqmax
		FROM pg_catalog.pg_depend JOIN pg_catalog.pg_attribute ON attrelid = refobjid AND attnum = refobjsubid
		WHERE objid = seqrelid AND NOT seqcycle AND atttypid IN (20, 21, 23)), 'NULL::bigint'), (
		SELECT ARRAY[attrelid::regclass::text, attname::text]
		FROM pg_catalog.pg_depend own JOIN pg_catalog.pg_attribute ON attrelid = refobjid AND attnum = refobjsubid
		WHERE objid = seqrelid AND NOT EXISTS (SELECT FROM pg_catalog.pg_depend other JOIN pg_catalog.pg_sequence s ON s.seqrelid = other.objid
			WHERE other.refobjid = own.refobjid AND other.refobjsubid = own.refobjsubid AND other.objid <> own.objid))
	FROM pg_catalog.pg_sequence ORDER BY 1`

// writeSequenceValues makes each sequence continue after every value that it has handed out, or that its column holds.
func writeSequenceValues(ctx context.Context, connection *pgx.Conn, output io.Writer) error {
	rows, _ := connection.Query(ctx, sequencesQuery) // CollectRows returns the error.
	sequences, err := pgx.CollectRows(rows, pgx.RowToStructByPos[dumpedSequence])
	for i := 0; i < len(sequences) && err == nil; i++ {
		err = sequences[i].writeValue(ctx, connection, output)
	}
	return err
}

func (s *dumpedSequence) writeValue(ctx context.Context, connection *pgx.Conn, output io.Writer) error {
	state := catalog.Sequence{Increment: s.Increment, Min: &s.Min, Max: &s.Max, SizeBytes: 8}
	var columnLimit *int64
	query := fmt.Sprintf("SELECT last_value, is_called, (%s) FROM %s", s.LimitQuery, s.Name)
	if err := connection.QueryRow(ctx, query).Scan(&state.First, &state.SkipsFirst, &columnLimit); err != nil {
		return err
	}
	// A sequence is beyond its bounds, which setval refuses, if its column has been narrowed. It has no next value.
	if state.First < s.Min || state.First > s.Max {
		state.First, state.SkipsFirst = s.Max, true
		if s.Increment < 0 {
			state.First = s.Min
		}
	}
	if columnLimit != nil {
		sequence.SkipThrough(&state, *columnLimit)
	}
	target := sqlclient.QuoteText(s.Name)
	if owner := s.TableAndColumn; owner != nil {
		target = "pg_get_serial_sequence(" + sqlclient.QuoteText(owner[0]) + ", " + sqlclient.QuoteText(owner[1]) + ")"
	}
	return writeStatement(output, fmt.Sprintf("SELECT setval(%s, %d, %t)", target, state.First, state.SkipsFirst))
}
