package migrate

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"
)

type sequenceValue struct {
	lastValue int64
	isCalled  bool
}

// sequencePairs has the names of each sequence in both databases, at the same index.
type sequencePairs struct{ sourceNames, targetNames []string }

// targetSequenceQuery takes the name, the table and the column of a sequence in the source, and whether it is an identity.
// A table that the user has created in the target may have its own sequence, and that of the same name may belong to another column.
// The column's identity comes first, and then the sequence of its default. A plain sequence prefers its name to the latter, since the default is migrated.
const targetSequenceQuery = `WITH owner AS (
		SELECT attrelid, attnum, (SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = to_regclass($2::text) AND adnum = attnum) AS expression
		FROM pg_attribute WHERE attrelid = to_regclass($2::text) AND attname = $3::text
	), candidates AS (
		SELECT seqrelid AS id, CASE WHEN NOT $4::boolean THEN 2 WHEN NOT EXISTS (SELECT FROM pg_depend WHERE objid = to_regclass($1::text)) THEN 5 END AS rank
		FROM pg_sequence WHERE seqrelid = to_regclass($1::text)
		UNION ALL SELECT objid, CASE deptype WHEN 'i' THEN 1 ELSE 4 END FROM pg_depend, owner WHERE refobjid = to_regclass($2::text) AND refobjsubid = attnum
	), ranked AS (
		SELECT id, least(rank, (SELECT 3 FROM owner WHERE strpos(expression, 'nextval(' || quote_literal(id::regclass::text)) > 0)) AS rank FROM candidates)
	SELECT coalesce((SELECT id::regclass::text FROM ranked WHERE rank IS NOT NULL ORDER BY rank, id LIMIT 1), '')`

func (o *object) isSequence() bool { return o.Kind == "sequence" || o.Kind == "identity" }

// refersToSequence reports whether o is a privilege or a default that names the sequence with name.
func (o *object) refersToSequence(name string) bool {
	return o.Kind == "privileges of" && strings.HasSuffix(o.Name, " on sequence "+name) ||
		o.Kind == "default of" && strings.Contains(o.Statements[0], "nextval('"+strings.ReplaceAll(name, "'", "''")+"'::regclass)")
}

// queryTargetSequence returns "" if the target has no sequence for o.
func queryTargetSequence(ctx context.Context, target *pgx.Conn, o *object) (string, error) {
	tableName := pgtype.Text{String: o.Owner.TableName, Valid: o.Owner.TableName != ""}
	return queryValue[string](ctx, target, targetSequenceQuery, o.Name, tableName, o.Owner.ColumnName, o.Kind == "identity")
}

// listSequences returns those that are in both databases at present.
func (s *session) listSequences(ctx context.Context) (pairs sequencePairs, err error) {
	objects, err := s.listSourceObjects(ctx)
	if err != nil {
		return pairs, err
	}
	for _, o := range slices.DeleteFunc(objects, func(o *object) bool { return !o.isSequence() }) {
		targetName, err := queryTargetSequence(ctx, s.target, o)
		if err != nil {
			return pairs, err
		} else if targetName != "" {
			pairs.sourceNames, pairs.targetNames = append(pairs.sourceNames, o.Name), append(pairs.targetNames, targetName)
		}
	}
	return pairs, nil
}

func (s *session) listSequenceNames() (names []string) {
	for _, o := range s.objects {
		if o.isSequence() && o.isInTarget() {
			names = append(names, o.Name)
		}
	}
	return names
}

func readSequences(ctx context.Context, connection *pgx.Conn, names []string) ([]sequenceValue, error) {
	queries := &pgx.Batch{}
	values := make([]sequenceValue, len(names))
	for index, name := range names {
		queries.Queue("SELECT last_value, is_called FROM " + name).QueryRow(func(result pgx.Row) error {
			return result.Scan(&values[index].lastValue, &values[index].isCalled)
		})
	}
	return values, connection.SendBatch(ctx, queries).Close()
}

// copySequences leaves the cutover only those that advance later, since each setval changes the target's catalog.
func (s *session) copySequences(ctx context.Context) error {
	pairs, err := s.listSequences(ctx)
	if err != nil {
		return err
	}
	values, err := readSequences(ctx, s.source, pairs.sourceNames)
	if err != nil {
		return err
	}
	return writeSequences(ctx, s.target, pairs.targetNames, values)
}

// writeSequences gives a repeated name its last value, which is that of an identity if one is among them.
func writeSequences(ctx context.Context, connection *pgx.Conn, names []string, values []sequenceValue) error {
	currentValues, err := readSequences(ctx, connection, names)
	if err != nil {
		return err
	}
	for index, value := range values {
		if value == currentValues[index] || slices.Contains(names[index+1:], names[index]) {
			continue
		}
		if err := executeStatement(ctx, connection, "SELECT setval($1::text::regclass, $2, $3)", names[index], value.lastValue, value.isCalled); err != nil {
			return fmt.Errorf("set sequence %s: %w", names[index], err)
		}
	}
	return nil
}
