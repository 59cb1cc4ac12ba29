package migrate

import (
	"context"
	"fmt"
	"math"
	"strings"

	"github.com/jackc/pgerrcode"
)

// A sequence can have no trigger, and its privileges bind no superuser, so the fence changes its options (planFence). It never changes
// one to a value that a user would choose. The restoration can thus tell the fence's values from later ones, and replaces only the former.
const (
	// createSequenceFence takes its name. A row of originals has NULL for each option that the fence has not changed.
	// The subscribers of a publication of all tables would stop at a logged change of originals, so each state to restore is in a sequence, state_id.
	// No privilege binds a member of pg_write_all_data, so a trigger skips its writes. Row security would stop its pg_dump.
	createSequenceFence = `CREATE UNLOGGED TABLE %[1]s.originals (id regclass PRIMARY KEY, state_id regclass, increment bigint, min bigint, max bigint, start bigint, fenced_start bigint);
		CREATE FUNCTION %[1]s.skip_foreign_write() RETURNS trigger LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$ BEGIN
			RETURN CASE WHEN pg_has_role((SELECT relowner FROM pg_class WHERE oid = TG_RELID), 'USAGE') THEN coalesce(NEW, OLD) END;
		END $$;
		CREATE TRIGGER skip_foreign_write BEFORE INSERT OR UPDATE OR DELETE ON %[1]s.originals FOR EACH ROW EXECUTE FUNCTION %[1]s.skip_foreign_write();
		ALTER TABLE %[1]s.originals ENABLE ALWAYS TRIGGER skip_foreign_write;
		CREATE PROCEDURE %[1]s.restore_sequences(only_id regclass DEFAULT NULL) LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$ DECLARE original record; state bigint; later_start bigint; BEGIN
			PERFORM set_config('ordex.allow_writes', 'on', true);
			FOR original IN SELECT * FROM %[1]s.originals JOIN pg_sequence ON seqrelid = id
				WHERE id = coalesce(only_id, id) AND EXISTS (SELECT FROM pg_class WHERE oid = state_id AND relnamespace = '%[1]s'::regnamespace) LOOP
				-- This gives the sequence a new file, so that a rollback also undoes setval.
				EXECUTE format('ALTER SEQUENCE %%s CACHE %%s', original.id, original.seqcache);
				EXECUTE format('SELECT setval($1, last_value, is_called) FROM %%s WHERE last_value BETWEEN $2 AND $3', original.state_id)
					INTO state USING original.id, original.seqmin, original.seqmax;
				later_start := nullif(original.seqstart, original.fenced_start);
				-- The bound of the fence is its start. It stays if the state or a later start needs it.
				EXECUTE concat_ws(' ', 'ALTER SEQUENCE', original.id, 'CACHE', original.seqcache,
					CASE WHEN abs(original.seqincrement::numeric) >= 9223372036854775807 THEN 'INCREMENT ' || original.increment END,
					CASE WHEN original.seqmin = original.fenced_start AND least(state, later_start, original.min) = original.min THEN 'MINVALUE ' || original.min END,
					CASE WHEN original.seqmax = original.fenced_start AND greatest(state, later_start, original.max) = original.max THEN 'MAXVALUE ' || original.max END,
					CASE WHEN later_start IS NULL THEN 'START ' || original.start END);
			END LOOP;
		END $$;`
	// useBootstrapRole makes the fence outlast a DROP OWNED BY the role of the migration, which would otherwise drop it before it could restore the sequences.
	useBootstrapRole = `SELECT set_config('role', rolname, true) FROM pg_roles WHERE oid = 10 AND rolsuper AND pg_has_role(session_user, oid, 'MEMBER');`
	// createRestoringTriggers takes the names of both fences. When that of the tables is dropped, they restore the sequences and remove the other.
	// They also restore them before a statement that names their own schema, whose drop fires no trigger afterwards.
	createRestoringTriggers = `CREATE FUNCTION %[1]s.restore() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER
			SET search_path = pg_catalog, pg_temp SET session_replication_role = replica AS $$ BEGIN
			IF TG_EVENT = 'sql_drop' AND to_regnamespace('%[2]s') IS NOT NULL THEN RETURN; END IF;
			IF TG_EVENT <> 'sql_drop' AND NOT (current_query() ~* '%[1]s' AND pg_has_role(session_user, current_user, 'MEMBER')) THEN RETURN; END IF;
			DROP EVENT TRIGGER %[1]s, %[1]s_start;
			CALL %[1]s.restore_sequences();
			IF TG_EVENT = 'sql_drop' THEN DROP SCHEMA %[1]s CASCADE; END IF;
		END $$;
		CREATE EVENT TRIGGER %[1]s ON sql_drop WHEN TAG IN ('DROP SCHEMA', 'DROP OWNED') EXECUTE FUNCTION %[1]s.restore(); ALTER EVENT TRIGGER %[1]s ENABLE ALWAYS;
		CREATE EVENT TRIGGER %[1]s_start ON ddl_command_start WHEN TAG IN ('DROP SCHEMA') EXECUTE FUNCTION %[1]s.restore(); ALTER EVENT TRIGGER %[1]s_start ENABLE ALWAYS`
	// createDropProcedure replaces createRestoringTriggers for a role that is no superuser, and so can create no event trigger.
	createDropProcedure = `CREATE PROCEDURE %[1]s.drop_fence() LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$ BEGIN
			CALL %[1]s.restore_sequences();
			DROP SCHEMA IF EXISTS %[1]s, %[2]s CASCADE;
		END $$`
	// moveFenceFunctionQuery takes the names of both fences. Its statement moves the function of the tables' triggers, so that a drop of
	// their schema admits no writes with the fence's values. It gives none after detachFenceFunction.
	moveFenceFunctionQuery = `SELECT format('ALTER FUNCTION %s SET SCHEMA %s', oid::regprocedure, $1::text) FROM pg_proc WHERE pronamespace = to_regnamespace($2)`
	// deleteOriginal takes the name of the fence, and then the OID of a sequence. It gives the statement that drops its state.
	deleteOriginal = `DELETE FROM %s.originals WHERE id::oid = $1 RETURNING format('DROP SEQUENCE %%s', state_id)`

	// sequenceDefinitionQuery gives a sequenceDefinition. One that a column or an event trigger may use must keep working for the writers that the fence admits.
	sequenceDefinitionQuery = `SELECT json_build_object('OID', seqrelid::bigint, 'Increment', seqincrement, 'Start', seqstart, 'Min', seqmin, 'Max', seqmax, 'CacheSize', seqcache, 'Cycles', seqcycle, 'SizeBytes', typlen,
			'OutlastsFence', (SELECT pg_get_userbyid(relowner) <> current_user FROM pg_class WHERE oid = seqrelid) AND NOT current_setting('is_superuser')::boolean,
			'HasEventTrigger', EXISTS (SELECT FROM pg_event_trigger WHERE NOT starts_with(evtname, $2)), 'HasColumn', EXISTS (SELECT FROM pg_depend WHERE refclassid = 'pg_class'::regclass AND (
				classid = 'pg_attrdef'::regclass AND refobjid = seqrelid OR classid = refclassid AND objid = seqrelid AND deptype IN ('a', 'i'))))
		FROM pg_sequence JOIN pg_type ON pg_type.oid = seqtypid WHERE seqrelid = $1::text::regclass`
	// usedValueTemplateQuery takes a sequence, min or max, the name of the fence, and two bounds. If the source has an event trigger, it gives
	// the table of the sequence's unique column, and a query for that value of the column between the bounds.
	usedValueTemplateQuery = `SELECT ARRAY[attrelid::regclass::text,
			format('SELECT %s(%I)::bigint FROM %s WHERE %2$I BETWEEN %4$L::bigint AND %5$L::bigint', $2::text, attname, attrelid::regclass, $4::bigint, $5::bigint)]
		FROM pg_depend JOIN pg_attribute ON attrelid = refobjid AND attnum = refobjsubid
		WHERE classid = 'pg_class'::regclass AND refclassid = classid AND objid = $1::text::regclass AND atttypid = ANY ('{int2, int4, int8}'::regtype[])
			AND EXISTS (SELECT FROM pg_index WHERE indrelid = attrelid AND indkey[0] = attnum AND indisunique)
			AND EXISTS (SELECT FROM pg_event_trigger WHERE NOT starts_with(evtname, $3))`
	// fenceOriginal takes the name of the fence, and then a row of originals, the state to restore, and the state until then.
	fenceOriginal = `INSERT INTO %s.originals VALUES ($1::text::regclass, $2::text::regclass, $3, $4, $5, $6, $7) RETURNING setval(state_id, $8, $9), setval(id, $10, $11)`
	// updateOriginal takes the name of the fence, and then a sequence, and the state that it gets when the fence is dropped.
	updateOriginal = `SELECT setval(state_id, $2, $3) FROM %s.originals JOIN pg_sequence ON seqrelid = id
		WHERE id = $1::text::regclass AND $2 BETWEEN seqmin AND seqmax`
)

type sequenceDefinition struct {
	OID, Increment, Start, Min, Max, CacheSize int64
	SizeBytes                                  int
	Cycles, HasEventTrigger, HasColumn         bool
	// OutlastsFence is true if DROP OWNED BY the role of the migration drops the fence, but not the sequence.
	OutlastsFence bool
}

const (
	// fenceBoundOffset separates the fence's bound from the limit of the type, which a user may choose too.
	fenceBoundOffset = 13
	// minUnusedValueCount is more calls of nextval than a stale client makes.
	minUnusedValueCount = 1 << 30
)

// sequenceOptions has nil for each option that the fence does not change.
type sequenceOptions struct{ increment, min, max, start *int64 }

// planFence returns options of ALTER SEQUENCE, their original values, and a state, with which the sequence gives no value that the target gives.
// CYCLE is not among them, since a later NO CYCLE of the user would look like that of the fence.
func (d sequenceDefinition) planFence(lastValue int64) (options string, originals sequenceOptions, state sequenceValue) {
	isAscending := d.Increment > 0
	if !d.HasEventTrigger && !d.HasColumn && !d.Cycles {
		// The increment keeps its sign, on which NO MINVALUE and NO MAXVALUE depend. It leaves the range only from a value of that sign, or from the last one.
		exhaustedValue := min(lastValue, max(-1, d.Min))
		if isAscending {
			exhaustedValue = max(lastValue, min(1, d.Max))
		}
		return fmt.Sprint("INCREMENT ", getExtremeIncrement(isAscending)), sequenceOptions{increment: &d.Increment}, sequenceValue{exhaustedValue, true}
	}
	// Any other continues beyond its own range, also after TRUNCATE ... RESTART IDENTITY.
	typeMax := int64(math.MaxInt64) >> (64 - 8*d.SizeBytes)
	hasFewUnusedValues := float64(typeMax)/math.Abs(float64(d.Increment)) < minUnusedValueCount
	if !d.HasEventTrigger && (!d.HasColumn || hasFewUnusedValues) && d.SizeBytes < 8 {
		// It then cycles or fails after one step, instead of using up the few values beyond its range.
		options, originals.increment = fmt.Sprint("INCREMENT ", getExtremeIncrement(isAscending), " "), &d.Increment
	}
	switch typeMin := -typeMax - 1; {
	case d.OutlastsFence && !d.HasEventTrigger && !d.Cycles:
		// Without the triggers, its table would accept keys beyond the range.
	case isAscending && d.Min > typeMin/2:
		originals.min, originals.start = &d.Min, &d.Start
		return options + fmt.Sprintf("MINVALUE %d START %[1]d", typeMin+fenceBoundOffset), originals, sequenceValue{lastValue: typeMin + fenceBoundOffset}
	case !isAscending && d.Max < typeMax/2:
		originals.max, originals.start = &d.Max, &d.Start
		return options + fmt.Sprintf("MAXVALUE %d START %[1]d", typeMax-fenceBoundOffset), originals, sequenceValue{lastValue: typeMax - fenceBoundOffset}
	}
	// It has no usable range beyond its own. It is exhausted at its last value, to which both a restart and a cycle then return.
	finalValue := d.Min
	if isAscending {
		finalValue = d.Max
	}
	return fmt.Sprintf("INCREMENT %d START %d", getExtremeIncrement(isAscending != d.Cycles), finalValue),
		sequenceOptions{increment: &d.Increment, start: &d.Start}, sequenceValue{finalValue, true}
}

func getExtremeIncrement(isPositive bool) int64 {
	if isPositive {
		return math.MaxInt64
	}
	return math.MinInt64
}

func (s *session) getSequenceFenceName() string { return s.getFenceName() + "_sequences" }

func (s *session) hasSequenceFence(ctx context.Context) (bool, error) {
	return s.hasTrustedSchema(ctx, s.getSequenceFenceName())
}

// lockHolderCountQuery gives the number of processes for each of which the lock table has max_locks_per_transaction entries.
const lockHolderCountQuery = `SELECT sum(setting::int) FROM pg_settings
	WHERE name IN ('max_connections', 'max_prepared_transactions', 'max_wal_senders', 'max_worker_processes', 'autovacuum_max_workers')`

// checkLockCapacity precedes the cutover, since fenceSequences and its reversal each hold two locks per sequence in one transaction.
func (s *session) checkLockCapacity(ctx context.Context, sequenceCount int) error {
	required, err := queryValues[int64](ctx, s.source, `SELECT ceil(2.0 * $1::int / holder_count)::bigint FROM (`+lockHolderCountQuery+`) holders (holder_count)
		WHERE 2 * $1::int > holder_count * current_setting('max_locks_per_transaction')::int`, sequenceCount)
	if err == nil && len(required) > 0 {
		return fmt.Errorf("the source's lock table is too small for its %d sequences; set max_locks_per_transaction to at least %d, and restart the source. The migration continues",
			sequenceCount, required[0])
	}
	return err
}

// fenceSequences follows the cutover. If that is repeated, it adds the sequences that have since been created in both databases, or changed in the source.
func (s *session) fenceSequences(ctx context.Context) error {
	fenceName := s.getSequenceFenceName()
	sequences, hasFence, err := s.listUnfencedSequences(ctx)
	if err != nil || len(sequences) == 0 {
		return err
	}
	setRole, createRestoration := "", createDropProcedure
	if isSuperuser(s.source) {
		setRole, createRestoration = useBootstrapRole, createRestoringTriggers
	}
	statements := setRole + formatCreateSchema(fenceName) + fmt.Sprintf(createSequenceFence+createRestoration, fenceName, s.getFenceName()) + ";" +
		fmt.Sprintf(revokeDefaultGrants, "TRIGGER, TRUNCATE, REFERENCES ON "+fenceName+".originals")
	if hasFence {
		statements = setRole + "ALTER TABLE " + fenceName + ".originals SET UNLOGGED"
	}
	err = s.runSourceTransaction(ctx, func() error {
		if err := executeStatement(ctx, s.source, statements); err != nil {
			return err
		}
		if !isSuperuser(s.source) {
			if err := s.executeGeneratedStatements(ctx, moveFenceFunctionQuery, fenceName, s.getFenceName()); err != nil {
				return err
			}
		}
		for _, q := range sequences {
			if err := s.unfenceSequence(ctx, q); err != nil {
				return err
			}
			// Once the application uses the target, a setval there could undo its nextval.
			if err := s.fenceSequence(ctx, q.sourceName, q.targetName, !hasFence); err != nil {
				return err
			}
		}
		return executeStatement(ctx, s.source, "ALTER TABLE "+fenceName+".originals SET LOGGED")
	})
	if hasCode(err, pgerrcode.DuplicateSchema, pgerrcode.UniqueViolation) && !hasFence {
		if hasFence, _ := s.hasSequenceFence(ctx); hasFence {
			return nil // Another cutover has committed the same.
		}
	}
	return err
}

// unfenceSequence undoes what remains of an earlier fenceSequence. A value that the user has set since then stays.
func (s *session) unfenceSequence(ctx context.Context, q unfencedSequence) error {
	if !q.wasFenced {
		return nil
	}
	if !q.hasFenceValue {
		if err := s.writeSourceSequences(ctx, []string{q.sourceName}, []sequenceValue{q.value}); err != nil {
			return err
		}
	}
	if err := executeStatement(ctx, s.source, fmt.Sprintf("CALL %s.restore_sequences('%d')", s.getSequenceFenceName(), q.oid)); err != nil {
		return err
	}
	return s.executeGeneratedStatements(ctx, fmt.Sprintf(deleteOriginal, s.getSequenceFenceName()), q.oid)
}

// executeGeneratedStatements runs each row of query as a statement in the source.
func (s *session) executeGeneratedStatements(ctx context.Context, query string, arguments ...any) error {
	statements, err := queryValues[string](ctx, s.source, query, arguments...)
	if err != nil || len(statements) == 0 {
		return err
	}
	return executeStatement(ctx, s.source, strings.Join(statements, ";"))
}

// fenceSequence, if advancesTarget, also advances the target's sequence past the values that the source has given since the cutover.
func (s *session) fenceSequence(ctx context.Context, sourceName, targetName string, advancesTarget bool) error {
	definition, err := queryValue[sequenceDefinition](ctx, s.source, sequenceDefinitionQuery, sourceName, s.getSequenceFenceName())
	if err != nil {
		return err
	}
	stateName := fmt.Sprintf("%s.state_%d", s.getSequenceFenceName(), definition.OID)
	// This locks the sequence, and gives it a new file, so that a rollback also undoes setval.
	if err := executeStatement(ctx, s.source, fmt.Sprintf("ALTER SEQUENCE %s CACHE %d; CREATE SEQUENCE %s MINVALUE %d",
		sourceName, definition.CacheSize, stateName, int64(math.MinInt64))); err != nil {
		return err
	}
	values, err := readSequences(ctx, s.source, []string{sourceName})
	if err != nil {
		return err
	}
	options, originals, state := definition.planFence(values[0].lastValue)
	fencedStart := state.lastValue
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
	err = executeStatement(ctx, s.source, fmt.Sprintf(fenceOriginal, s.getSequenceFenceName()), sourceName, stateName,
		originals.increment, originals.min, originals.max, originals.start, fencedStart, original.lastValue, original.isCalled, state.lastValue, state.isCalled)
	if err != nil || !original.isCalled || !advancesTarget {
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
	function, bounds := "max", []int64{state.lastValue, state.lastValue / 2}
	if state.lastValue > 0 {
		function, bounds = "min", []int64{state.lastValue / 2, state.lastValue}
	}
	queries, err := queryValues[[]string](ctx, s.source, usedValueTemplateQuery, name, function, s.getSequenceFenceName(), bounds[0], bounds[1])
	if state.isCalled || len(queries) == 0 {
		return state, err
	}
	usedValue, err := queryTableValue[*int64](ctx, s.source, queries[0][0], "bigint", queries[0][1])
	if usedValue != nil {
		state = sequenceValue{*usedValue, true}
	}
	return state, err
}

// writeSourceSequences is writeSequences for the source. A fenced sequence gets its value only when it is restored, since a failback may still fail.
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
