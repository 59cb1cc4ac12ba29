package migrate

import (
	"context"
	"fmt"
	"math"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
)

const (
	// createSequenceFence takes its name, and that of the fence of the tables. When that is dropped, it restores the sequences and removes itself.
	createSequenceFence = `CREATE SCHEMA %[1]s; CREATE TABLE %[1]s.originals (id regclass PRIMARY KEY, options text, last_value bigint, is_called boolean);
		CREATE FUNCTION %[1]s.restore() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET session_replication_role = replica AS $$
		DECLARE original record; BEGIN
			IF to_regnamespace('%[2]s') IS NOT NULL THEN RETURN; END IF;
			DROP EVENT TRIGGER %[1]s;
			FOR original IN SELECT o.* FROM %[1]s.originals o JOIN pg_sequence ON seqrelid = id LOOP
				PERFORM setval(original.id, original.last_value, original.is_called);
				EXECUTE format('ALTER SEQUENCE %%s %%s', original.id, original.options);
			END LOOP;
			DROP SCHEMA %[1]s CASCADE;
		END $$;
		CREATE EVENT TRIGGER %[1]s ON sql_drop WHEN TAG IN ('DROP SCHEMA', 'DROP OWNED') EXECUTE FUNCTION %[1]s.restore(); ALTER EVENT TRIGGER %[1]s ENABLE ALWAYS`

	// sequenceDefinitionQuery gives a sequenceDefinition. One that a column or an event trigger may use must keep working for the writers that the fence admits.
	sequenceDefinitionQuery = `SELECT json_build_object('Increment', seqincrement, 'Min', seqmin, 'Max', seqmax, 'CacheSize', seqcache, 'Cycles', seqcycle, 'SizeBytes', typlen,
			'IsNeeded', EXISTS (SELECT FROM pg_event_trigger WHERE evtname <> $2) OR EXISTS (SELECT FROM pg_depend WHERE refclassid = 'pg_class'::regclass AND (
				classid = 'pg_attrdef'::regclass AND refobjid = seqrelid OR classid = refclassid AND objid = seqrelid AND deptype IN ('a', 'i'))))
		FROM pg_sequence JOIN pg_type ON pg_type.oid = seqtypid WHERE seqrelid = $1::text::regclass`
	// updateOriginal takes the name of the fence, and then a sequence, and the state that it gets when the fence is dropped.
	updateOriginal = `UPDATE %s.originals SET last_value = $2, is_called = $3 FROM pg_sequence
		WHERE id = $1::text::regclass AND seqrelid = id AND $2 BETWEEN seqmin AND seqmax`
)

type sequenceDefinition struct {
	Increment, Min, Max, CacheSize int64
	SizeBytes                      int
	Cycles, IsNeeded               bool
}

// planFence returns options of ALTER SEQUENCE, and a state, with which the sequence gives no value that the target gives.
// A needed one continues beyond its own range. Any other is exhausted, since a sequence can have no trigger.
func (d sequenceDefinition) planFence(lastValue int64) (options, originalOptions string, state sequenceValue) {
	typeMax := int64(math.MaxInt64) >> (64 - 8*d.SizeBytes)
	switch typeMin := -typeMax - 1; {
	case d.IsNeeded && d.Increment > 0 && d.Min > typeMin/2:
		return fmt.Sprint("MINVALUE ", typeMin), fmt.Sprint("MINVALUE ", d.Min), sequenceValue{lastValue: typeMin}
	case d.IsNeeded && d.Increment < 0 && d.Max < typeMax/2:
		return fmt.Sprint("MAXVALUE ", typeMax), fmt.Sprint("MAXVALUE ", d.Max), sequenceValue{lastValue: typeMax}
	}
	increment, originalOptions := int64(math.MaxInt64), fmt.Sprint("INCREMENT ", d.Increment)
	if lastValue <= 0 {
		increment = math.MinInt64
	}
	if d.Cycles {
		originalOptions += " CYCLE"
	}
	return fmt.Sprintf("INCREMENT %d NO CYCLE", increment), originalOptions, sequenceValue{lastValue, true}
}

func (s *session) getSequenceFenceName() string { return s.getFenceName() + "_sequences" }

// fenceSequences follows the cutover. Only a superuser can create the event trigger that restores them.
func (s *session) fenceSequences(ctx context.Context) error {
	fenceName := s.getSequenceFenceName()
	if canFence, err := queryValue[bool](ctx, s.source, "SELECT current_setting('is_superuser')::boolean AND to_regnamespace($1) IS NULL", fenceName); !canFence {
		return err
	}
	pairs, err := s.listSequences(ctx)
	if err != nil || len(pairs.sourceNames) == 0 {
		return err
	}
	err = pgx.BeginFunc(ctx, s.source, func(pgx.Tx) error {
		err := executeStatement(ctx, s.source, fmt.Sprintf(createSequenceFence, fenceName, s.getFenceName()))
		for index := 0; index < len(pairs.sourceNames) && err == nil; index++ {
			err = s.fenceSequence(ctx, pairs.sourceNames[index], pairs.targetNames[index])
		}
		return err
	})
	if hasCode(err, pgerrcode.DuplicateSchema, pgerrcode.UniqueViolation) {
		return nil // Another cutover has committed the same.
	}
	return err
}

// fenceSequence also advances the target's sequence past the values that the source has given since the cutover.
func (s *session) fenceSequence(ctx context.Context, sourceName, targetName string) error {
	definition, err := queryValue[sequenceDefinition](ctx, s.source, sequenceDefinitionQuery, sourceName, s.getSequenceFenceName())
	if err != nil {
		return err
	}
	// This locks the sequence, and gives it a new file, so that a rollback also undoes setval.
	if err := executeStatement(ctx, s.source, fmt.Sprintf("ALTER SEQUENCE %s CACHE %d", sourceName, definition.CacheSize)); err != nil {
		return err
	}
	values, err := readSequences(ctx, s.source, []string{sourceName})
	if err != nil {
		return err
	}
	original := values[0]
	options, originalOptions, state := definition.planFence(original.lastValue)
	err = executeStatement(ctx, s.source, "INSERT INTO "+s.getSequenceFenceName()+".originals VALUES ($1::text::regclass, $2, $3, $4)",
		sourceName, originalOptions, original.lastValue, original.isCalled)
	if err != nil {
		return err
	}
	err = executeStatement(ctx, s.source, fmt.Sprintf("ALTER SEQUENCE %s %s; SELECT setval(tableoid, '%d', %t) FROM %[1]s", sourceName, options, state.lastValue, state.isCalled))
	if err != nil || !original.isCalled {
		return err
	}
	comparison := "<="
	if definition.Increment < 0 {
		comparison = ">="
	}
	return executeStatement(ctx, s.target, fmt.Sprintf("SELECT setval($1::text::regclass, $2::bigint) FROM %s WHERE last_value %s $2::bigint AND (last_value <> $2::bigint OR NOT is_called)",
		targetName, comparison), targetName, original.lastValue)
}

// writeSourceSequences is writeSequences for a failback. A fenced sequence gets its value only when the fence is dropped, since the failback may still fail.
func (s *session) writeSourceSequences(ctx context.Context, names []string, values []sequenceValue) error {
	hasFence, err := queryValue[bool](ctx, s.source, "SELECT to_regnamespace($1) IS NOT NULL", s.getSequenceFenceName())
	if err != nil {
		return err
	} else if !hasFence {
		return writeSequences(ctx, s.source, names, values)
	}
	for index, value := range values {
		tag, err := s.source.Exec(ctx, fmt.Sprintf(updateOriginal, s.getSequenceFenceName()), names[index], value.lastValue, value.isCalled)
		if err == nil && tag.RowsAffected() == 0 {
			err = writeSequences(ctx, s.source, names[index:index+1], values[index:index+1])
		}
		if err != nil {
			return err
		}
	}
	return nil
}
