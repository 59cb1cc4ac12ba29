package dump

import (
	"context"
	"fmt"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"ordex.invalid/ordex.git/internal/tools/sqlclient"
)

// checkViews fails if the definition of a view does not bind. The server derives it from the view's original query, which can
// name tables and columns that have changed since.
func checkViews(ctx context.Context, connection *pgx.Conn) error {
	views, err := queryPairs(ctx, connection, "SELECT quote_ident(schemaname) || '.' || quote_ident(viewname), definition FROM pg_catalog.pg_views")
	if err != nil || len(views) == 0 {
		return err
	}
	_, err = connection.Exec(ctx, "SAVEPOINT views")
	for i := 0; i < len(views) && err == nil; i++ {
		_, err = connection.PgConn().Prepare(ctx, "", views[i].Value, nil)
		// A restore accepts a recursive reference that release 0.4 did.
		code := sqlclient.GetSQLState(err)
		if pgerrcode.IsSyntaxErrororAccessRuleViolation(code) && code != pgerrcode.InsufficientPrivilege && code != pgerrcode.InvalidRecursion {
			return fmt.Errorf("the definition of view %s cannot be loaded, so replace the view or use ordex backup: %w", views[i].Name, err)
		} else if code != "" { // Only a query of the view would fail.
			_, err = connection.Exec(ctx, "ROLLBACK TO views")
		}
	}
	return err
}
