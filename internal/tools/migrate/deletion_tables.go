package migrate

import (
	"cmp"
	"context"
	"fmt"
	"slices"
)

const (
	// createDeletionTrigger takes a schema, a table of it, and its owner. A subscription runs the trigger as that role.
	createDeletionTrigger = `CREATE SCHEMA IF NOT EXISTS %[1]s;
		CREATE OR REPLACE FUNCTION %[1]s.delete_row() RETURNS trigger LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET extra_float_digits = 3 AS $$
		DECLARE change jsonb := NEW.change; id regclass := format('%%I.%%I', change ->> 'schema', change ->> 'table'); target text; condition text; BEGIN
			SELECT CASE relkind WHEN 'p' THEN '' ELSE 'ONLY ' END || id INTO target FROM pg_class WHERE oid = id;
			SELECT string_agg(format(CASE WHEN value IS NULL THEN 'num_nulls(%%I) = 1'
					WHEN typcategory IN ('N', 'S', 'D', 'B') AND typnamespace = 'pg_catalog'::regnamespace OR atttypid = 'uuid'::regtype
						THEN '%%1$I = %%2$L::%%3$s AND %%1$I::text COLLATE "C" = %%2$L::%%3$s::text'
					ELSE '%%1$I::text COLLATE "C" = %%2$L::%%3$s::text' END, key, value, format_type(atttypid, atttypmod)), ' AND ') INTO condition
				FROM jsonb_each_text(change -> 'values') JOIN pg_attribute ON attrelid = id AND attname = key::name JOIN pg_type t ON t.oid = atttypid;
			EXECUTE format('DELETE FROM %%1$s WHERE (tableoid, ctid) = (SELECT tableoid, ctid FROM %%1$s WHERE %%2$s LIMIT 1)', target, condition);
			RETURN NULL;
		END $$;
		CREATE TABLE %[2]s (change text); CREATE TRIGGER delete_row BEFORE INSERT ON %[2]s FOR EACH ROW EXECUTE FUNCTION %[1]s.delete_row();
		ALTER TABLE %[2]s ENABLE REPLICA TRIGGER delete_row, OWNER TO %[3]s`
)

// createDeletionTables gives each published table without a key a table in both databases, as whose rows the target sends its deletions.
func (s *session) createDeletionTables(ctx context.Context) error {
	schemaName := s.getFailbackName()
	for _, t := range s.listTables() {
		if t.Key != nil || len(t.Columns) == 0 || slices.ContainsFunc(t.Members, member.hasIdentityIndex) {
			continue
		}
		name, nameError := queryValue[string](ctx, s.target, "SELECT $1::text || '.deletions_' || $2::text::regclass::oid::text", schemaName, t.Name)
		owner, err := queryValue[string](ctx, s.source, "SELECT relowner::regrole::text FROM pg_class WHERE oid = $1", t.Members[0].OID)
		if err = cmp.Or(nameError, err); err == nil {
			err = executeStatement(ctx, s.source, fmt.Sprintf(createDeletionTrigger, schemaName, name, owner))
		}
		if err == nil {
			err = executeStatement(ctx, s.target, fmt.Sprintf("CREATE SCHEMA IF NOT EXISTS %[1]s; CREATE TABLE %[2]s (change text); ALTER PUBLICATION %[1]s ADD TABLE %[2]s", schemaName, name))
		}
		if err != nil {
			return err
		}
	}
	return nil
}
