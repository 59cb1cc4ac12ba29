package chaos

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/testing/chaos/history"
)

// Every transaction gives a row of chaos_migrated and one of chaos_mirror the same amount. Only the first
// table is migrated, so a write that a rewrite or an index build loses makes them differ.
const (
	migratedRowCount    = 64
	migratedAmountCount = 256
	// uniqueAmountCondition selects so few rows that about half of the builds of a unique index on them succeed.
	uniqueAmountCondition = "amount::bigint < 24"
	// indexedAmount has no cast to a type that amount gets. A change of type would remove that from the index, which the query would then not match.
	indexedAmount = "amount::numeric(18)::bigint"
)

var (
	changeAmountAction = action{
		name: "change_amount", run: (*client).changeAmount, timeout: shortTimeout, expectedSQLStates: []string{pgerrcode.UniqueViolation},
	}
	buildUniqueIndexAction = action{
		name: "build_unique_index", run: (*client).buildUniqueIndex, timeout: longTimeout, expectedSQLStates: []string{pgerrcode.UniqueViolation},
	}
	retypeAction        = action{name: "retype_column", run: (*client).retypeColumn, timeout: longTimeout}
	dropColumnAction    = action{name: "drop_column", run: (*client).addAndDropColumn, timeout: longTimeout}
	compareMirrorAction = action{name: "compare_mirror", run: (*client).compareMirror, timeout: shortTimeout}
)

func (c *client) executeAll(ctx context.Context, statements ...string) error {
	for _, sql := range statements {
		if _, err := c.connection.Exec(ctx, sql).ReadAll(); err != nil {
			return err
		}
	}
	return nil
}

func (c *client) changeAmount(ctx context.Context, event *history.Event) error {
	id, amount := scatter(c.random.Int64N(migratedRowCount)), c.random.Int64N(migratedAmountCount)
	event.Detail = fmt.Sprintf("INSERT INTO chaos_mirror VALUES (%d, %d) ON CONFLICT (id) DO UPDATE SET amount = excluded.amount", id, amount)
	if c.random.IntN(10) == 0 {
		// The insert takes the lock that orders this transaction with others on the same ID.
		event.Detail += fmt.Sprintf("; DELETE FROM chaos_mirror WHERE id = %d", id)
	}
	return c.executeAll(ctx, "BEGIN", event.Detail, strings.ReplaceAll(event.Detail, "chaos_mirror", "chaos_migrated"), "COMMIT")
}

// compareMirror reads chaos_migrated through its primary index, or through its partial index on an expression.
func (c *client) compareMirror(ctx context.Context, event *history.Event) error {
	event.Detail = drawElement(c.random, "true", indexedAmount+" % 2 = 0 AND "+indexedAmount+" % 7 IN (0, 1, 2, 3, 4, 5, 6)")
	_, err := c.query(ctx, func(values row) {
		event.AddViolation(history.Snapshot, fmt.Sprintf("row %d has amount %d in only one of chaos_migrated and chaos_mirror", values.getNumber("id"), values.getNumber("amount")))
	}, fmt.Sprintf(`SELECT id, amount FROM (
SELECT id, amount::bigint, 1 AS weight FROM chaos_migrated WHERE %[1]s UNION ALL SELECT id, amount, -1 FROM chaos_mirror WHERE %[1]s
) amounts GROUP BY id, amount HAVING sum(weight) <> 0`, event.Detail))
	return err
}

func (c *client) retypeColumn(ctx context.Context, event *history.Event) error {
	event.Detail = fmt.Sprintf("ALTER TABLE chaos_migrated ALTER amount TYPE %s USING amount::bigint", drawElement(c.random, "integer", "bigint", "numeric", "text", "char(5)"))
	return c.executeAll(ctx, event.Detail)
}

// addAndDropColumn drops a column that a partial index needs.
func (c *client) addAndDropColumn(ctx context.Context, event *history.Event) error {
	event.Detail = fmt.Sprintf("extra_%x", c.random.Uint64())
	return c.executeAll(ctx,
		fmt.Sprintf("ALTER TABLE chaos_migrated ADD %s text[] DEFAULT '{a}'", event.Detail),
		fmt.Sprintf("CREATE INDEX ON chaos_migrated (amount) WHERE 'a' = ANY (%s)", event.Detail),
		"ALTER TABLE chaos_migrated DROP "+event.Detail)
}

// buildUniqueIndex creates a unique partial index while writers add and remove duplicates. If that succeeds, there must be none.
func (c *client) buildUniqueIndex(ctx context.Context, event *history.Event) error {
	event.Detail = fmt.Sprintf("chaos_unique_%x", c.random.Uint64())
	if err := c.executeAll(ctx, fmt.Sprintf("CREATE UNIQUE INDEX %s ON chaos_migrated ((-amount::bigint)) WHERE %s", event.Detail, uniqueAmountCondition)); err != nil {
		return err
	}
	_, err := c.query(ctx, func(values row) {
		event.AddViolation(history.Snapshot, fmt.Sprintf("amount %d is duplicated despite a unique index", values.getNumber("amount")))
	}, "SELECT amount FROM chaos_mirror WHERE "+uniqueAmountCondition+" GROUP BY amount HAVING count(*) > 1")
	return cmp.Or(err, c.executeAll(ctx, "DROP INDEX "+event.Detail))
}
