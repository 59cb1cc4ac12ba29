package sqlclient

import (
	"context"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
)

// resetSuperuserRole ends a default role of a superuser, under which a dump would lack passwords.
const resetSuperuserRole = "SELECT pg_catalog.set_config('role', 'none', false) FROM pg_catalog.pg_roles WHERE rolname = session_user AND rolsuper"

// OverrideDefaults makes the connections of config ignore the timeouts that the database or the role has for
// applications, since a tool's statement lasts as long as its data takes. A superuser also ignores a default role.
// A setting in the DSN still applies.
func OverrideDefaults(config *pgconn.Config) {
	isSetInDSN := func(name string) bool {
		return config.RuntimeParams[name] != "" || strings.Contains(config.RuntimeParams["options"], name)
	}
	statements := ""
	for _, name := range []string{"statement_timeout", "lock_timeout", "idle_in_transaction_session_timeout"} {
		if !isSetInDSN(name) {
			statements += "SET " + name + " = 0;"
		}
	}
	config.AfterConnect = func(ctx context.Context, connection *pgconn.PgConn) error {
		err := connection.Exec(ctx, statements).Close()
		if err != nil || isSetInDSN("role") || connection.ParameterStatus("is_superuser") == "on" {
			return err
		}
		return connection.Exec(ctx, resetSuperuserRole).Close()
	}
}

// Connect opens a connection with OverrideDefaults.
func Connect(ctx context.Context, dsn string) (*pgconn.PgConn, error) {
	config, err := pgconn.ParseConfig(dsn)
	if err != nil {
		return nil, err
	}
	OverrideDefaults(config)
	return pgconn.ConnectConfig(ctx, config)
}
