package migrate

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
)

const (
	// standaloneSequencesQuery takes the names of sequences and of their fence. It gives those that no column uses, unless they are fenced or cannot be.
	// The sequence of a column must keep working for the writers that the fence admits, such as event triggers.
	standaloneSequencesQuery = `SELECT name FROM unnest($1::text[]) name WHERE current_setting('is_superuser')::boolean AND to_regnamespace($2) IS NULL AND NOT EXISTS (
		SELECT FROM pg_depend WHERE refclassid = 'pg_class'::regclass AND (
			classid = 'pg_attrdef'::regclass AND refobjid = name::regclass OR classid = refclassid AND objid = name::regclass AND deptype IN ('a', 'i')))`

	// createSequenceFence takes its name, and that of the fence of the tables. When that is dropped, it restores the sequences and removes itself.
	createSequenceFence = `CREATE SCHEMA %[1]s; CREATE TABLE %[1]s.originals (id regclass, increment bigint, is_cycle boolean, unused_value bigint);
		CREATE FUNCTION %[1]s.restore() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET session_replication_role = replica AS $$
		DECLARE original record; BEGIN
			IF to_regnamespace('%[2]s') IS NOT NULL THEN RETURN; END IF;
			DROP EVENT TRIGGER %[1]s;
			FOR original IN SELECT o.* FROM %[1]s.originals o JOIN pg_sequence ON seqrelid = id LOOP
				EXECUTE format('ALTER SEQUENCE %%s INCREMENT %%s %%s CYCLE', original.id, original.increment, CASE WHEN NOT original.is_cycle THEN 'NO' END);
				PERFORM setval(original.id, original.unused_value, false);
			END LOOP;
			DROP SCHEMA %[1]s CASCADE;
		END $$;
		CREATE EVENT TRIGGER %[1]s ON sql_drop WHEN TAG IN ('DROP SCHEMA', 'DROP OWNED') EXECUTE FUNCTION %[1]s.restore(); ALTER EVENT TRIGGER %[1]s ENABLE ALWAYS`

	// recordSequence takes the name of the fence, and then that of a sequence, and whether a failback may set its value.
	recordSequence = `INSERT INTO %s.originals SELECT seqrelid, seqincrement, seqcycle, CASE WHEN NOT is_called AND NOT $2 THEN last_value END
		FROM pg_sequence, %s WHERE seqrelid = $1::text::regclass RETURNING increment > 0`
	// exhaustSequence takes a sequence, an increment that leads beyond any bound, and the last value.
	exhaustSequence = "ALTER SEQUENCE %s INCREMENT %d NO CYCLE; SELECT setval(tableoid, %d, true) FROM %[1]s"
)

// fenceSequences follows the cutover. A sequence can have no trigger, so nextval is refused by exhausting it.
func (s *session) fenceSequences(ctx context.Context) error {
	pairs, err := s.listSequences(ctx)
	if err != nil {
		return err
	}
	fenceName := s.getFenceName() + "_sequences"
	names, err := queryValues[string](ctx, s.source, standaloneSequencesQuery, pairs.sourceNames, fenceName)
	if err != nil || len(names) == 0 {
		return err
	}
	err = pgx.BeginFunc(ctx, s.source, func(pgx.Tx) error {
		err := executeStatement(ctx, s.source, fmt.Sprintf(createSequenceFence, fenceName, s.getFenceName()))
		for index := 0; index < len(names) && err == nil; index++ {
			err = s.fenceSequence(ctx, fenceName, names[index], pairs.targetNames[slices.Index(pairs.sourceNames, names[index])])
		}
		return err
	})
	if hasCode(err, pgerrcode.DuplicateSchema, pgerrcode.UniqueViolation) {
		return nil // Another cutover has committed the same.
	}
	return err
}

// fenceSequence also advances the target's sequence past the values that the source has given since the cutover.
func (s *session) fenceSequence(ctx context.Context, fenceName, sourceName, targetName string) error {
	hasFailback, err := s.hasFailback(ctx)
	if err != nil {
		return err
	}
	// This only locks the sequence.
	if err := executeStatement(ctx, s.source, "ALTER SEQUENCE "+sourceName+" OWNED BY NONE"); err != nil {
		return err
	}
	isAscending, err := queryValue[bool](ctx, s.source, fmt.Sprintf(recordSequence, fenceName, sourceName), sourceName, hasFailback)
	if err != nil {
		return err
	}
	values, err := readSequences(ctx, s.source, []string{sourceName})
	if err != nil {
		return err
	}
	lastValue, increment, comparison := values[0].lastValue, int64(math.MaxInt64), "<="
	if lastValue <= 0 {
		increment = math.MinInt64
	}
	if !isAscending {
		comparison = ">="
	}
	if err := executeStatement(ctx, s.source, fmt.Sprintf(exhaustSequence, sourceName, increment, lastValue)); err != nil || !values[0].isCalled {
		return err
	}
	return executeStatement(ctx, s.target, fmt.Sprintf("SELECT setval($1::text::regclass, $2::bigint) FROM %s WHERE last_value %s $2::bigint AND (last_value <> $2::bigint OR NOT is_called)",
		targetName, comparison), targetName, lastValue)
}
