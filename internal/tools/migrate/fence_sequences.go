package migrate

import (
	"context"
	"fmt"
	"math"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
)

const (
	// useBootstrapRole makes the fence outlast a DROP OWNED BY the role of the migration, which would otherwise drop it before it could restore the sequences.
	useBootstrapRole = `SELECT set_config('role', rolname, true) FROM pg_roles WHERE oid = 10 AND rolsuper AND pg_has_role(session_user, oid, 'MEMBER');`
	// createSequenceFence takes its name, and that of the fence of the tables. When that is dropped, it restores the sequences and removes itself.
	// It also restores them before a statement that names its own schema, whose drop fires no trigger afterwards.
	// The subscribers of a publication of all tables would stop at a logged change of originals, so each state to restore is in a sequence, state_id.
	createSequenceFence = `CREATE SCHEMA %[1]s; CREATE UNLOGGED TABLE %[1]s.originals (id regclass PRIMARY KEY, state_id regclass, increment bigint, options text);
		CREATE FUNCTION %[1]s.restore() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET session_replication_role = replica AS $$
		DECLARE original record; BEGIN
			IF TG_EVENT = 'sql_drop' AND to_regnamespace('%[2]s') IS NOT NULL THEN RETURN; END IF;
			IF TG_EVENT <> 'sql_drop' AND NOT (current_query() ~* '%[1]s' AND pg_has_role(session_user, current_user, 'MEMBER')) THEN RETURN; END IF;
			DROP EVENT TRIGGER %[1]s, %[1]s_start;
			FOR original IN SELECT * FROM %[1]s.originals JOIN pg_sequence ON seqrelid = id LOOP
				-- This gives the sequence a new file, so that a rollback also undoes setval.
				EXECUTE format('ALTER SEQUENCE %%s CACHE %%s', original.id, original.seqcache);
				EXECUTE format('SELECT setval($1, last_value, is_called) FROM %%s', original.state_id) USING original.id;
				EXECUTE format('ALTER SEQUENCE %%s INCREMENT %%s %%s', original.id,
					CASE WHEN abs(original.seqincrement::numeric) >= 9223372036854775807 THEN original.increment ELSE original.seqincrement END, original.options);
			END LOOP;
			IF TG_EVENT = 'sql_drop' THEN DROP SCHEMA %[1]s CASCADE; END IF;
		END $$;
		CREATE EVENT TRIGGER %[1]s ON sql_drop WHEN TAG IN ('DROP SCHEMA', 'DROP OWNED') EXECUTE FUNCTION %[1]s.restore(); ALTER EVENT TRIGGER %[1]s ENABLE ALWAYS;
		CREATE EVENT TRIGGER %[1]s_start ON ddl_command_start WHEN TAG IN ('DROP SCHEMA') EXECUTE FUNCTION %[1]s.restore(); ALTER EVENT TRIGGER %[1]s_start ENABLE ALWAYS`

	// sequenceDefinitionQuery gives a sequenceDefinition. One that a column or an event trigger may use must keep working for the writers that the fence admits.
	sequenceDefinitionQuery = `SELECT json_build_object('Increment', seqincrement, 'Start', seqstart, 'Min', seqmin, 'Max', seqmax, 'CacheSize', seqcache, 'Cycles', seqcycle, 'SizeBytes', typlen,
			'IsNeeded', EXISTS (SELECT FROM pg_event_trigger WHERE NOT starts_with(evtname, $2)) OR EXISTS (SELECT FROM pg_depend WHERE refclassid = 'pg_class'::regclass AND (
				classid = 'pg_attrdef'::regclass AND refobjid = seqrelid OR classid = refclassid AND objid = seqrelid AND deptype IN ('a', 'i'))))
		FROM pg_sequence JOIN pg_type ON pg_type.oid = seqtypid WHERE seqrelid = $1::text::regclass`
	// usedValueTemplateQuery takes a sequence, and min or max. If an event trigger fires in the cutover, it gives a query for that value of the
	// sequence's unique column between two bounds.
	usedValueTemplateQuery = `SELECT format('SELECT %s(%I)::bigint FROM %s WHERE %2$I BETWEEN $1::bigint AND $2::bigint', $2::text, attname, attrelid::regclass)
		FROM pg_depend JOIN pg_attribute ON attrelid = refobjid AND attnum = refobjsubid
		WHERE classid = 'pg_class'::regclass AND refclassid = classid AND objid = $1::text::regclass AND atttypid = ANY ('{int2, int4, int8}'::regtype[])
			AND EXISTS (SELECT FROM pg_index WHERE indrelid = attrelid AND indkey[0] = attnum AND indisunique)
			AND EXISTS (SELECT FROM pg_event_trigger WHERE evtenabled IN ('A', 'R') AND NOT starts_with(evtname, $3))`
	// fenceOriginal takes the name of the fence, and then a row of originals, the state to restore, and the state until then.
	fenceOriginal = `INSERT INTO %s.originals VALUES ($1::text::regclass, $2::text::regclass, $3, $4) RETURNING setval(state_id, $5, $6), setval(id, $7, $8)`
	// updateOriginal takes the name of the fence, and then a sequence, and the state that it gets when the fence is dropped.
	updateOriginal = `SELECT setval(state_id, $2, $3) FROM %s.originals JOIN pg_sequence ON seqrelid = id
		WHERE id = $1::text::regclass AND $2 BETWEEN seqmin AND seqmax`
)

type sequenceDefinition struct {
	Increment, Start, Min, Max, CacheSize int64
	SizeBytes                             int
	Cycles, IsNeeded                      bool
}

// planFence returns options of ALTER SEQUENCE, and a state, with which the sequence gives no value that the target gives.
// A needed one continues beyond its own range, also after TRUNCATE ... RESTART IDENTITY. Any other is exhausted, since a sequence can have no trigger.
func (d sequenceDefinition) planFence(lastValue int64) (options, originalOptions string, state sequenceValue) {
	typeMax := int64(math.MaxInt64) >> (64 - 8*d.SizeBytes)
	switch typeMin := -typeMax - 1; {
	case d.IsNeeded && d.Increment > 0 && d.Min > typeMin/2:
		return fmt.Sprintf("MINVALUE %d START %[1]d", typeMin), fmt.Sprint("MINVALUE ", d.Min, " START ", d.Start), sequenceValue{lastValue: typeMin}
	case d.IsNeeded && d.Increment < 0 && d.Max < typeMax/2:
		return fmt.Sprintf("MAXVALUE %d START %[1]d", typeMax), fmt.Sprint("MAXVALUE ", d.Max, " START ", d.Start), sequenceValue{lastValue: typeMax}
	}
	increment := int64(math.MaxInt64)
	if lastValue <= 0 {
		increment = math.MinInt64
	}
	if d.Cycles {
		originalOptions = "CYCLE"
	}
	return fmt.Sprintf("INCREMENT %d NO CYCLE", increment), originalOptions, sequenceValue{lastValue, true}
}

func (s *session) getSequenceFenceName() string { return s.getFenceName() + "_sequences" }

func (s *session) hasSequenceFence(ctx context.Context) (bool, error) {
	return queryValue[bool](ctx, s.source, "SELECT EXISTS (SELECT FROM pg_event_trigger WHERE evtname = $1)", s.getSequenceFenceName())
}

// checkLockCapacity precedes the cutover, since fenceSequences and its reversal each hold two locks per sequence in one transaction.
func (s *session) checkLockCapacity(ctx context.Context, sequenceCount int) error {
	required, err := queryValues[int64](ctx, s.source, `SELECT ceil(2.0 * $1::int / sum(setting::int))::bigint FROM pg_settings
		WHERE name IN ('max_connections', 'max_prepared_transactions', 'max_wal_senders', 'max_worker_processes', 'autovacuum_max_workers')
		HAVING current_setting('is_superuser')::boolean AND 2 * $1::int > sum(setting::int) * current_setting('max_locks_per_transaction')::int`, sequenceCount)
	if err == nil && len(required) > 0 {
		return fmt.Errorf("the source's lock table is too small for its %d sequences; set max_locks_per_transaction to at least %d, and restart the source. The migration continues",
			sequenceCount, required[0])
	}
	return err
}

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
		err := executeStatement(ctx, s.source, useBootstrapRole+fmt.Sprintf(createSequenceFence, fenceName, s.getFenceName()))
		for index := 0; index < len(pairs.sourceNames) && err == nil; index++ {
			err = s.fenceSequence(ctx, pairs.sourceNames[index], pairs.targetNames[index], fmt.Sprintf("%s.state_%d", fenceName, index))
		}
		if err != nil {
			return err
		}
		return executeStatement(ctx, s.source, "ALTER TABLE "+fenceName+".originals SET LOGGED")
	})
	if hasCode(err, pgerrcode.DuplicateSchema, pgerrcode.UniqueViolation) {
		if hasFence, _ := s.hasSequenceFence(ctx); hasFence {
			return nil // Another cutover has committed the same.
		}
	}
	return err
}

// fenceSequence also advances the target's sequence past the values that the source has given since the cutover.
func (s *session) fenceSequence(ctx context.Context, sourceName, targetName, stateName string) error {
	definition, err := queryValue[sequenceDefinition](ctx, s.source, sequenceDefinitionQuery, sourceName, s.getSequenceFenceName())
	if err != nil {
		return err
	}
	// This locks the sequence, and gives it a new file, so that a rollback also undoes setval.
	if err := executeStatement(ctx, s.source, fmt.Sprintf("ALTER SEQUENCE %s CACHE %d; CREATE SEQUENCE %s MINVALUE %d",
		sourceName, definition.CacheSize, stateName, int64(math.MinInt64))); err != nil {
		return err
	}
	values, err := readSequences(ctx, s.source, []string{sourceName})
	if err != nil {
		return err
	}
	options, originalOptions, state := definition.planFence(values[0].lastValue)
	if err := executeStatement(ctx, s.source, "ALTER SEQUENCE "+sourceName+" "+options); err != nil {
		return err
	}
	// An event trigger of that statement may have taken a value.
	if values, err = readSequences(ctx, s.source, []string{sourceName}); err != nil {
		return err
	}
	original := values[0]
	if state, err = s.skipUsedValues(ctx, sourceName, state); err != nil {
		return err
	}
	err = executeStatement(ctx, s.source, fmt.Sprintf(fenceOriginal, s.getSequenceFenceName()),
		sourceName, stateName, definition.Increment, originalOptions, original.lastValue, original.isCalled, state.lastValue, state.isCalled)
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

// skipUsedValues advances the state of a needed sequence past the keys that an event trigger has taken from it under the fence of an earlier migration.
func (s *session) skipUsedValues(ctx context.Context, name string, state sequenceValue) (sequenceValue, error) {
	function, bounds := "max", []any{state.lastValue, state.lastValue / 2}
	if state.lastValue > 0 {
		function, bounds = "min", []any{state.lastValue / 2, state.lastValue}
	}
	queries, err := queryValues[string](ctx, s.source, usedValueTemplateQuery, name, function, s.getSequenceFenceName())
	if state.isCalled || len(queries) == 0 {
		return state, err
	}
	usedValue, err := queryValue[*int64](ctx, s.source, queries[0], bounds...)
	if usedValue != nil {
		state = sequenceValue{*usedValue, true}
	}
	return state, err
}

// writeSourceSequences is writeSequences for a failback. A fenced sequence gets its value only when the fence is dropped, since the failback may still fail.
func (s *session) writeSourceSequences(ctx context.Context, names []string, values []sequenceValue) error {
	hasFence, err := s.hasSequenceFence(ctx)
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
