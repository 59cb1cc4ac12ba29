package migrate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/tools/sqlclient"
)

// dropStatementQuery takes the name of the fence, and an expression for its owner. It gives the statement that drops the fence and restores
// the sequences, which never calls the procedure of a less privileged role. It enables the restoring event trigger if a default may disable that.
const dropStatementQuery = `SELECT coalesce((SELECT 'CALL %[1]s_sequences.drop_fence()' FROM pg_proc JOIN pg_namespace n ON n.oid = pronamespace
	WHERE nspname = '%[1]s_sequences' AND proname = 'drop_fence' AND pg_has_role(proowner, %[2]s, 'MEMBER')),
	concat((SELECT 'SET event_triggers = on; ' FROM pg_settings, pg_event_trigger WHERE name = 'event_triggers' AND evtname = '%[1]s_sequences'
		AND (reset_val = 'off' OR EXISTS (SELECT FROM pg_db_role_setting WHERE setconfig::text ~ 'event_triggers='))), 'DROP SCHEMA %[1]s CASCADE'))`

// triggerOwnerQuery gives the owner of the running trigger's function.
const triggerOwnerQuery = `(SELECT proowner FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid WHERE tgrelid = TG_RELID AND tgname = TG_NAME)`

// createFenceFunction takes the name of the fence, triggerOwnerQuery, and the name of the failback, whose subscription may write.
// It tests only the names of the schemas, so that no change of their owner admits writes.
const createFenceFunction = `CREATE FUNCTION %[1]s.refuse_write() RETURNS trigger LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$ BEGIN
		IF current_setting('ordex.allow_writes', true) = 'on' OR EXISTS (SELECT FROM pg_stat_subscription WHERE pid = pg_backend_pid() AND subname = '%[3]s')
			OR coalesce(to_regnamespace('%[1]s'), to_regnamespace('%[1]s_sequences')) IS NULL THEN
			RETURN NULL;
		END IF;
		RAISE read_only_sql_transaction USING MESSAGE = format('table %%s has moved to Ordex, which would not get this write', TG_RELID::regclass),
			HINT = format('Write to Ordex. To use this database again, run "ordex migrate failback", or %%s.', (` + dropStatementQuery + `));
	END $$;`

const (
	// isLargeFenceQuery takes a number of statements that create triggers. It tells whether one transaction may have too few locks to drop
	// the fence, which needs up to three for the two statements of a table, and two per sequence.
	isLargeFenceQuery = `SELECT 1.5 * $1::int + 2 * (SELECT count(*) FROM pg_sequence) > (` + lockHolderCountQuery + `) * current_setting('max_locks_per_transaction')::int`
	// dropTriggersBlock takes the name of the fence. It drops each detached trigger in a transaction of its own, and then their schema.
	// The check follows each statement, since a concurrent cutover can create a fence with the same names.
	// A procedure that commits can have no SET clause. SET LOCAL keeps other roles' functions out of its queries.
	dropTriggersBlock = `$$ DECLARE statement pg_catalog.text; BEGIN
		SET LOCAL search_path = pg_catalog, pg_temp;
		FOREACH statement IN ARRAY ARRAY(SELECT format('DROP TRIGGER IF EXISTS %%I ON %%s', tgname, tgrelid::regclass) FROM pg_trigger
			WHERE tgfoid = to_regproc('%[1]s_triggers.refuse_write') AND tgparentid = 0 ORDER BY tgname) || 'DROP SCHEMA IF EXISTS %[1]s_triggers CASCADE'::text LOOP
			COMMIT;
			EXECUTE statement;
			SET LOCAL search_path = pg_catalog, pg_temp;
			IF coalesce(to_regnamespace('%[1]s'), to_regnamespace('%[1]s_sequences')) IS NOT NULL THEN
				RAISE object_in_use USING MESSAGE = 'the triggers are active; first run the statement that "ordex migrate cutover" printed';
			END IF;
		END LOOP;
	END $$`
	// detachFenceFunction takes the name of a large fence. Its drop then locks no table, and leaves triggers that admit all writes.
	detachFenceFunction = `ALTER FUNCTION %[1]s.refuse_write SET SCHEMA %[1]s_triggers;
		CREATE PROCEDURE %[1]s_triggers.drop_triggers() LANGUAGE plpgsql AS ` + dropTriggersBlock
)

// fenceTriggersQuery takes the names of tables, that of the fence, and that of the failback. It gives the statements that create the triggers,
// each with the role that must run it, if any. A row trigger's creation evaluates the user-defined functions in partition keys.
// A subscription fires no statement trigger but that of TRUNCATE, and a new partition inherits only row triggers. Those are slow, so they
// fire in a subscription only if another than the failback writes the table.
const fenceTriggersQuery = `WITH members AS (
		SELECT root, c.oid::regclass AS name, relkind, bool_or(EXISTS (
			SELECT FROM pg_subscription_rel JOIN pg_subscription s ON s.oid = srsubid WHERE srrelid = c.oid AND subname <> $3)) OVER (PARTITION BY root) AS is_subscribed
		FROM unnest($1::text[]::regclass[]) root, LATERAL (SELECT root UNION SELECT relid FROM pg_partition_tree(root)) tree (id) JOIN pg_class c ON c.oid = id)
	SELECT ARRAY[format(template, $2::text, name), coalesce((SELECT relowner::regrole::text FROM pg_class c JOIN pg_roles r ON r.oid = relowner
		WHERE rank = 3 AND c.oid = root AND NOT rolsuper AND current_setting('is_superuser')::boolean
			AND EXISTS (SELECT FROM pg_partition_tree(root) JOIN pg_partitioned_table ON partrelid = relid WHERE partexprs::text ~ ':(op)?funcid \d{5}')), '')]
	FROM members, LATERAL (VALUES
		(1, relkind <> 'f', 'CREATE TRIGGER %1$s BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON %2$s EXECUTE FUNCTION %1$s.refuse_write()'),
		(2, relkind <> 'f', 'ALTER TABLE ONLY %2$s ENABLE ALWAYS TRIGGER %1$s'),
		(3, name = root AND (relkind = 'p' OR is_subscribed), 'CREATE TRIGGER %1$s_row AFTER INSERT OR UPDATE OR DELETE ON %2$s FOR EACH ROW EXECUTE FUNCTION %1$s.refuse_write()'),
		(4, is_subscribed, 'ALTER TABLE ONLY %2$s ENABLE ALWAYS TRIGGER %1$s_row')) statements (rank, is_needed, template)
	WHERE is_needed ORDER BY rank, name`

// createTriggerAsOwner takes the arguments of runAsOwnerStatements, whose schema is the fence.
const createTriggerAsOwner = `GRANT USAGE ON SCHEMA %[1]s TO %[3]s; GRANT EXECUTE ON FUNCTION %[1]s.refuse_write TO %[3]s; ` + runAsOwnerStatements + `;
	DROP FUNCTION %[1]s.run CASCADE; REVOKE ALL ON SCHEMA %[1]s FROM %[3]s; REVOKE ALL ON FUNCTION %[1]s.refuse_write FROM %[3]s`

// getFenceName names the schema and the triggers that make the source refuse writes to the migrated tables. objects.sql ignores them.
func (s *session) getFenceName() string {
	return "ordex_cutover_" + strings.TrimPrefix(s.state.name, namePrefix)
}

func (s *session) getTriggerSchemaName() string { return s.getFenceName() + "_triggers" }

// hasDropTriggersProcedure reports whether the user may be told to call that of detachFenceFunction.
func (s *session) hasDropTriggersProcedure(ctx context.Context) (bool, error) {
	exists, err := s.hasTrustedSchema(ctx, s.getTriggerSchemaName())
	if errors.Is(err, errUntrustedSchema) {
		return false, nil
	}
	return exists, err
}

// dropDetachedTriggers calls no procedure, which a less privileged role could own.
func (s *session) dropDetachedTriggers(ctx context.Context) error {
	if exists, err := s.hasSchema(ctx, s.getTriggerSchemaName()); !exists {
		return err
	}
	return executeStatement(ctx, s.source, fmt.Sprintf("DO "+dropTriggersBlock, s.getFenceName()))
}

// isFenceOfTableOwnerQuery takes the names of tables, and that of the fence. It tells whether each table has its trigger, and belongs to the fence's owner.
const isFenceOfTableOwnerQuery = `SELECT coalesce(bool_and(pg_has_role(nspowner, relowner, 'USAGE') AND EXISTS (SELECT FROM pg_trigger WHERE tgrelid = c.oid AND tgname = nspname)), false)
	FROM unnest($1::text[]) name JOIN pg_class c ON c.oid = to_regclass(name), pg_namespace WHERE nspname = $2`

// hasFence also accepts the fence of a less privileged role that owns the tables, and so could remove the triggers of any other.
func (s *session) hasFence(ctx context.Context) (bool, error) {
	exists, err := s.hasTrustedSchema(ctx, s.getFenceName())
	if errors.Is(err, errUntrustedSchema) {
		if isValid, queryError := queryValue[bool](ctx, s.source, isFenceOfTableOwnerQuery, s.listCreatedTableNames(), s.getFenceName()); isValid || queryError != nil {
			return isValid, queryError
		}
	}
	return exists, err
}

func (s *session) listCreatedTableNames() (names []string) {
	for _, t := range s.listCreatedTables() {
		names = append(names, t.Name)
	}
	return names
}

// checkFenceOwners precedes the cutover, which could not be undone when fenceSequences finds its schema taken.
func (s *session) checkFenceOwners(ctx context.Context) error {
	_, tableError := s.hasFence(ctx)
	_, sequenceError := s.hasSequenceFence(ctx)
	return cmp.Or(tableError, sequenceError)
}

// createFence waits for the open writers, so every write that the source ever acknowledges precedes its return.
func (s *session) createFence(ctx context.Context) error {
	if exists, err := s.hasFence(ctx); exists || err != nil {
		return err
	}
	if err := s.dropDetachedTriggers(ctx); hasCode(err, pgerrcode.ObjectInUse) {
		return cmp.Or(s.checkFenceOwners(ctx), errStateChanged)
	} else if err != nil {
		return err
	}
	triggers, err := queryValues[[]string](ctx, s.source, fenceTriggersQuery, s.listCreatedTableNames(), s.getFenceName(), s.getFailbackName())
	if err != nil {
		return err
	}
	var statements []string
	for _, trigger := range triggers {
		statement, owner := trigger[0], trigger[1]
		if owner != "" {
			statement = fmt.Sprintf(createTriggerAsOwner, s.getFenceName(), sqlclient.QuoteText(statement+"; SELECT true"), owner)
		}
		statements = append(statements, statement)
	}
	if isLarge, err := queryValue[bool](ctx, s.source, isLargeFenceQuery, len(statements)); err != nil {
		return err
	} else if isLarge {
		statements = append(statements, formatCreateSchema(s.getTriggerSchemaName())+fmt.Sprintf(detachFenceFunction, s.getFenceName()))
	}
	createFunction := fmt.Sprintf(createFenceFunction, s.getFenceName(), triggerOwnerQuery, s.getFailbackName())
	err = executeStatement(ctx, s.source, formatCreateSchema(s.getFenceName())+createFunction+strings.Join(statements, ";"))
	if hasCode(err, pgerrcode.DuplicateSchema, pgerrcode.UniqueViolation) {
		// The source has only now finished the statements of a killed cutover.
		return errStateChanged
	}
	return err
}

func (s *session) queryDropStatement(ctx context.Context) (string, error) {
	return queryValue[string](ctx, s.source, fmt.Sprintf(dropStatementQuery, s.getFenceName(), "current_user"))
}

func (s *session) dropFence(ctx context.Context) error {
	statement, err := s.queryDropStatement(ctx)
	if _, ownerError := s.hasSequenceFence(ctx); err != nil || ownerError != nil {
		return cmp.Or(err, ownerError)
	}
	if err := executeStatement(ctx, s.source, strings.Replace(statement, "DROP SCHEMA", "DROP SCHEMA IF EXISTS", 1)); err != nil {
		return err
	}
	if err := s.dropDetachedTriggers(ctx); err != nil {
		if exists, _ := s.hasDropTriggersProcedure(ctx); exists {
			s.reportProgress("The source accepts writes, but keeps inactive triggers until CALL %s.drop_triggers(): %s", s.getTriggerSchemaName(), getMessage(err))
		} else {
			s.reportProgress("The source accepts writes, but keeps the schema %s: %s", s.getTriggerSchemaName(), getMessage(err))
		}
	}
	return nil
}

// listSharedTableNames returns the tables that are in both databases at present.
func (s *session) listSharedTableNames(ctx context.Context) (names []string, err error) {
	objects, err := s.listSourceObjects(ctx)
	if err != nil {
		return nil, err
	}
	targetColumns, err := s.listTargetColumns(ctx)
	for _, o := range objects {
		if o.Table != nil && targetColumns[o.Table.getTableName()] != nil {
			names = append(names, o.Name)
		}
	}
	return names, err
}

// createTargetFence makes the target refuse the writes that the source would no longer get. It runs in the caller's
// transaction, whose locks exclude the writers until it ends.
func (s *session) createTargetFence(ctx context.Context, sequenceNames []string) error {
	names, err := s.listSharedTableNames(ctx)
	if err != nil || len(names) == 0 {
		return err
	}
	p := &prober{target: s.target}
	p.execute(ctx, "LOCK "+strings.Join(names, ", ")+" IN EXCLUSIVE MODE")
	if refusal := p.tryStatement(ctx, "ALTER TABLE "+names[0]+" SET (read_only)", false); isVersionError(refusal) {
		s.reportProgress("Ordex cannot refuse later writes before 'ordex admin upgrade': %s", getMessage(refusal))
		return p.err
	}
	for _, name := range names {
		p.execute(ctx, "ALTER TABLE "+name+" SET (read_only)")
	}
	for _, name := range sequenceNames {
		// A sequence of a table that is only in the target stays writable with it.
		if refusal := p.tryStatement(ctx, "ALTER SEQUENCE "+name+" SET (read_only)", true); refusal != nil && !hasCode(refusal, pgerrcode.WrongObjectType) {
			return refusal
		}
	}
	return p.err
}

// dropTargetFence runs in the caller's transaction.
func (s *session) dropTargetFence(ctx context.Context) error {
	names, err := s.listSharedTableNames(ctx)
	names = append(names, s.listCreatedTableNames()...)
	sequences, sequenceError := s.listSequences(ctx)
	p := &prober{target: s.target, err: cmp.Or(err, sequenceError)}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		p.resetReadOnly(ctx, "table", name)
	}
	for _, name := range sequences.targetNames {
		p.resetReadOnly(ctx, "sequence", name)
	}
	return p.err
}

// resetReadOnly undoes createTargetFence for a table or a sequence.
func (p *prober) resetReadOnly(ctx context.Context, kind, name string) {
	if refusal := p.tryStatement(ctx, "ALTER "+kind+" IF EXISTS "+name+" RESET (read_only)", true); p.err == nil && !isVersionError(refusal) {
		p.err = refusal
	}
}

// isVersionError reports whether a target below cluster version 5, or of release 0.4, has refused an option.
func isVersionError(err error) bool {
	return hasCode(err, pgerrcode.ObjectNotInPrerequisiteState, pgerrcode.FeatureNotSupported, pgerrcode.SyntaxError)
}

// checkCutoverCurrent fails unless the source of a finished migration can have had no write since the cutover.
func (s *session) checkCutoverCurrent(ctx context.Context) error {
	if s.state.phase == phaseReturned {
		return errors.New("the migration has failed back, so Ordex lacks the later writes of the source. To migrate again, first run 'ordex migrate cancel'")
	}
	if exists, err := s.hasFence(ctx); exists || err != nil {
		return err
	}
	return errors.New("the target has a finished migration, but this source is another database or has been writable since, so Ordex may lack its writes. " +
		"Release 0.4 leaves the source writable, so after its cutover keep using Ordex, and compare with 'ordex migrate verify'. " +
		"To migrate this source again, first drop the schema ordex_migration in Ordex, and the tables that it would replace")
}
