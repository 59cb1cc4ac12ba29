package migrate

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgerrcode"
)

// createFenceFunction takes the names of the fence and of the failback, whose subscription may write.
const createFenceFunction = `CREATE SCHEMA %[1]s;
	CREATE FUNCTION %[1]s.refuse_write() RETURNS trigger LANGUAGE plpgsql SET search_path = pg_catalog AS $$ BEGIN
		IF current_setting('ordex.allow_writes', true) = 'on' OR EXISTS (SELECT FROM pg_stat_subscription WHERE pid = pg_backend_pid() AND subname = '%[2]s') THEN
			RETURN NULL;
		END IF;
		RAISE read_only_sql_transaction USING MESSAGE = format('table %%s has moved to Ordex, which would not get this write', TG_RELID::regclass),
			HINT = 'Write to Ordex. To use this database again, run "ordex migrate failback", or DROP SCHEMA %[1]s CASCADE.';
	END $$;`

// subscribedTablesQuery takes the names of tables, and that of the failback. It gives those that another subscription writes.
const subscribedTablesQuery = `SELECT c.oid::regclass::text FROM pg_class c WHERE c.oid = ANY ($1::text[]::regclass[]) AND relkind = 'r' AND EXISTS (
	SELECT FROM pg_subscription_rel JOIN pg_subscription s ON s.oid = srsubid
	WHERE subname <> $2 AND (srrelid = c.oid OR srrelid IN (SELECT relid FROM pg_partition_ancestors(c.oid))))`

// getFenceName names the schema and the triggers that make the source refuse writes to the migrated tables. objects.sql ignores them.
func (s *session) getFenceName() string {
	return "ordex_cutover_" + strings.TrimPrefix(s.state.name, namePrefix)
}

func (s *session) hasFence(ctx context.Context) (bool, error) {
	return queryValue[bool](ctx, s.source, "SELECT to_regnamespace($1) IS NOT NULL", s.getFenceName())
}

// createFence waits for the open writers, so every write that the source ever acknowledges precedes its return.
func (s *session) createFence(ctx context.Context) error {
	if exists, err := s.hasFence(ctx); exists || err != nil {
		return err
	}
	subscribedNames, err := queryValues[string](ctx, s.source, subscribedTablesQuery, s.listMemberNames(), s.getFailbackName())
	if err != nil {
		return err
	}
	var statements strings.Builder
	fmt.Fprintf(&statements, createFenceFunction, s.getFenceName(), s.getFailbackName())
	// A subscription fires no statement trigger but that of TRUNCATE.
	for _, tableName := range subscribedNames {
		fmt.Fprintf(&statements, `CREATE TRIGGER %[1]s_row AFTER INSERT OR UPDATE OR DELETE ON %[2]s FOR EACH ROW EXECUTE FUNCTION %[1]s.refuse_write();
			ALTER TABLE ONLY %[2]s ENABLE REPLICA TRIGGER %[1]s_row;`, s.getFenceName(), tableName)
	}
	for _, tableName := range s.listMemberNames() {
		fmt.Fprintf(&statements, `CREATE TRIGGER %[1]s BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON %[2]s EXECUTE FUNCTION %[1]s.refuse_write();
			ALTER TABLE ONLY %[2]s ENABLE ALWAYS TRIGGER %[1]s;`, s.getFenceName(), tableName)
	}
	err = executeStatement(ctx, s.source, statements.String())
	if hasCode(err, pgerrcode.DuplicateSchema, pgerrcode.UniqueViolation) {
		// The source has only now finished the statements of a killed cutover.
		return errStateChanged
	}
	return err
}

func (s *session) dropFence(ctx context.Context) error {
	return executeStatement(ctx, s.source, "DROP SCHEMA IF EXISTS "+s.getFenceName()+" CASCADE")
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
		"To migrate it, first drop the schema ordex_migration in Ordex, and the tables that it would replace")
}
