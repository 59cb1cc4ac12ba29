package sqlclient

import (
	"context"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
)

// DisableTimeouts makes the connections of config ignore the timeouts that the database or the role has for
// applications, since a tool's statement lasts as long as its data takes. A timeout in the DSN still applies.
func DisableTimeouts(config *pgconn.Config) {
	statements := ""
	for _, name := range []string{"statement_timeout", "lock_timeout", "idle_in_transaction_session_timeout"} {
		if config.RuntimeParams[name] == "" && !strings.Contains(config.RuntimeParams["options"], name) {
			statements += "SET " + name + " = 0;"
		}
	}
	config.AfterConnect = func(ctx context.Context, connection *pgconn.PgConn) error {
		return connection.Exec(ctx, statements).Close()
	}
}

// Connect opens a connection with DisableTimeouts.
func Connect(ctx context.Context, dsn string) (*pgconn.PgConn, error) {
	config, err := pgconn.ParseConfig(dsn)
	if err != nil {
		return nil, err
	}
	DisableTimeouts(config)
	return pgconn.ConnectConfig(ctx, config)
}
