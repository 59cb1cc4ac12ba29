package dump

import (
	"context"
	"log/slog"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"ordex.invalid/ordex.git/internal/tools/sqlclient"
)

// unportableObjectsQuery describes the objects that Ordex accepts and PostgreSQL refuses, however a dump spells them.
const unportableObjectsQuery = `WITH relations AS (
		SELECT c.oid, relname, relkind, relnamespace, relowner, quote_ident(nspname) || '.' || quote_ident(relname) AS name
		FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace WHERE nspname NOT IN ('pg_catalog', 'information_schema'))
	SELECT 'column ' || name || '.' || attname::text, 'a system column has that name'
		FROM relations r JOIN pg_catalog.pg_attribute ON attrelid = r.oid
		WHERE relkind = 'r' AND attnum > 0 AND attname IN ('tableoid', 'cmax', 'xmax', 'cmin', 'xmin', 'ctid')
	UNION ALL SELECT 'relation ' || name, 'an enum has that name'
		FROM relations JOIN pg_catalog.pg_type ON typnamespace = relnamespace AND typname = relname WHERE typtype = 'e' AND relkind IN ('r', 'v', 'S')
	UNION ALL SELECT 'sequence ' || s.name, 'its table has another schema or owner'
		FROM relations s JOIN pg_catalog.pg_depend ON objid = s.oid JOIN relations t ON t.oid = refobjid
		WHERE s.relkind = 'S' AND refobjsubid > 0 AND (s.relnamespace <> t.relnamespace OR s.relowner <> t.relowner)
	ORDER BY 1`

func reportUnportableObject(object, reason string) {
	slog.Warn("Ordex loads this dump, but PostgreSQL will refuse an object", "object", object, "reason", reason)
}

func reportUnportableObjects(ctx context.Context, connection *pgx.Conn) error {
	objects, err := queryPairs(ctx, connection, unportableObjectsQuery)
	if err != nil {
		return err
	}
	for _, object := range objects {
		reportUnportableObject(object.Name, object.Value)
	}
	return runInSavepoint(ctx, connection, func() error {
		indexes, err := queryPairs(ctx, connection, "CALL ordex_list_unportable_indexes()")
		for _, index := range indexes {
			reportUnportableObject("index "+index.Name, index.Value)
		}
		// A gateway of release 0.4 or earlier lacks the procedure.
		if sqlclient.GetSQLState(err) == pgerrcode.UndefinedFunction {
			return nil
		}
		return err
	})
}
