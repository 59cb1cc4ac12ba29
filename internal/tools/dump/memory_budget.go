package dump

import (
	"context"

	"github.com/dustin/go-humanize"
	"github.com/jackc/pgx/v5/pgconn"
)

// raiseMemoryBudget overrides a budget that may not hold the largest row of a dump, which has 32 MiB.
func raiseMemoryBudget(ctx context.Context, connection *pgconn.PgConn) error {
	const setting, minBudget, minBudgetBytes = "ordex.query_memory_budget", "64MB", 64 * humanize.MByte
	result := connection.ExecParams(ctx, "SELECT current_setting('"+setting+"', true)", nil, nil, nil, nil).Read()
	if result.Err != nil || len(result.Rows[0][0]) == 0 { // PostgreSQL lacks the setting.
		return result.Err
	}
	if budgetBytes, err := humanize.ParseBytes(string(result.Rows[0][0])); err != nil || budgetBytes >= minBudgetBytes {
		return err
	}
	return connection.Exec(ctx, "SET "+setting+" = '"+minBudget+"'").Close()
}
