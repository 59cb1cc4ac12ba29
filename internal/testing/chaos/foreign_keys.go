package chaos

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/testing/chaos/history"
)

const (
	parentCount    = 4
	referenceCount = 64
)

var (
	changeReferenceAction = action{
		name: "change_reference", run: (*client).changeReference, timeout: shortTimeout, expectedSQLStates: []string{pgerrcode.ForeignKeyViolation},
	}
	findOrphansAction = action{name: "find_orphans", run: (*client).findOrphans, timeout: shortTimeout}
)

// changeReference inserts or deletes one of a few parents, or makes a row refer to it.
func (c *client) changeReference(ctx context.Context, event *history.Event) error {
	parentID, referenceID := scatter(c.random.Int64N(parentCount)), scatter(c.random.Int64N(referenceCount))
	event.Detail = fmt.Sprintf(drawElement(c.random,
		`INSERT INTO chaos_parents VALUES (%[1]d) ON CONFLICT DO NOTHING`,
		`DELETE FROM chaos_parents WHERE id = %[1]d`,
		`INSERT INTO chaos_references VALUES (%[2]d, %[1]d) ON CONFLICT (id) DO UPDATE SET parent_id = excluded.parent_id`,
	), parentID, referenceID)
	for _, sql := range []string{"BEGIN ISOLATION LEVEL " + drawElement(c.random, "READ COMMITTED", "REPEATABLE READ"), event.Detail, "COMMIT"} {
		if _, err := c.connection.Exec(ctx, sql).ReadAll(); err != nil {
			return err
		}
		sleepRandomly(ctx, c.random, 20*time.Millisecond)
	}
	return nil
}

func (c *client) findOrphans(ctx context.Context, event *history.Event) error {
	_, err := c.query(ctx, func(values row) {
		event.AddViolation(history.Snapshot, fmt.Sprintf("row %d refers to the absent parent %d", values.getNumber("id"), values.getNumber("parent_id")))
	}, `SELECT * FROM chaos_references WHERE parent_id NOT IN (SELECT id FROM chaos_parents)`)
	return err
}
