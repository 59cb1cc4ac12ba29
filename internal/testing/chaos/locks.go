package chaos

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"

	"ordex.invalid/ordex.git/internal/testing/chaos/history"
)

var advanceLockedAction = action{name: "advance_locked", run: (*client).advanceLockedStreams, timeout: shortTimeout}

// incrementGuardedAction may wait for the locks of a dead gateway, or lose its own.
var incrementGuardedAction = action{
	name: "increment_guarded", run: (*client).incrementGuarded, timeout: shortTimeout,
	expectedSQLStates: []string{pgerrcode.LockNotAvailable, pgerrcode.ObjectNotInPrerequisiteState},
}

// incrementGuarded increments one count in the client and one in the server. Only an advisory lock keeps them equal.
func (c *client) incrementGuarded(ctx context.Context, event *history.Event) error {
	id := scatter(c.random.Int64N(2))
	begin := fmt.Sprintf("BEGIN ISOLATION LEVEL READ COMMITTED; SET LOCAL lock_timeout = '500ms'; SELECT pg_advisory_xact_lock(%d)", id)
	if _, err := c.connection.Exec(ctx, begin).ReadAll(); err != nil {
		return err
	}
	var clientCount int64
	_, err := c.query(ctx, func(values row) {
		clientCount = values.getNumber("client_count")
		if clientCount != values.getNumber("server_count") {
			event.AddViolation(history.Snapshot, fmt.Sprintf("an update under advisory lock %d was lost", id))
		}
	}, `SELECT * FROM chaos_guarded WHERE id = $1`, id)
	if err == nil {
		_, err = c.execute(ctx, `INSERT INTO chaos_guarded VALUES ($1, $2, 1)
			ON CONFLICT (id) DO UPDATE SET client_count = $2, server_count = chaos_guarded.server_count + 1`, id, clientCount+1)
	}
	if err == nil {
		_, err = c.execute(ctx, "COMMIT")
	}
	return err
}

// advanceLockedStreams is advanceStreams at READ COMMITTED, where only the row locks prevent a lost update.
//
// A transaction that a fault has aborted has lost its locks, and learns that by its commit at the latest.
// So what it has read counts only if the commit succeeds.
func (c *client) advanceLockedStreams(ctx context.Context, event *history.Event) error {
	streams := c.drawStreams(1+c.random.IntN(2), itemStreamCount)
	event.Detail = fmt.Sprint(streams)
	if _, err := c.execute(ctx, "BEGIN ISOLATION LEVEL READ COMMITTED"); err != nil {
		return err
	}
	observed := &history.Event{Written: history.Versions{}}
	event.Written = observed.Written
	for _, stream := range streams {
		if err := c.advanceLockedStream(ctx, observed, stream); errors.Is(err, errInconsistent) {
			break
		} else if err != nil {
			return err
		}
	}
	if err := c.commit(ctx, event); err != nil {
		return err
	}
	event.Read, event.Violations = observed.Read, observed.Violations
	return nil
}

func (c *client) advanceLockedStream(ctx context.Context, event *history.Event, stream int64) error {
	lock := drawElement(c.random,
		`SELECT FROM chaos_streams WHERE id = $1 FOR UPDATE`,
		`SELECT FROM chaos_streams WHERE id = $1 FOR NO KEY UPDATE`,
		`SELECT FROM chaos_streams WHERE id = $1 FOR SHARE`,
		`UPDATE chaos_streams SET version = version WHERE id = $1`)
	if err := c.executeExactly(ctx, event, 1, lock, stream); err != nil {
		return err
	}
	version, err := c.readVersion(ctx, event, stream, "")
	if err == nil {
		err = c.writeAndUndo(ctx, stream)
	}
	if err == nil {
		event.Written[stream] = version + 1
		err = c.executeExactly(ctx, event, 1, `UPDATE chaos_streams SET version = $1 WHERE id = $2`, version+1, stream)
	}
	if err != nil {
		return err
	}
	return c.replaceItems(ctx, event, stream, version)
}

// writeAndUndo sometimes damages some items of a stream, and rolls that back to a savepoint. A timeout may
// end the statement while its prepares are in flight.
func (c *client) writeAndUndo(ctx context.Context, stream int64) error {
	if c.random.IntN(3) > 0 {
		return nil
	}
	if _, err := c.execute(ctx, "SAVEPOINT undone"); err != nil {
		return err
	}
	_, err := c.connection.Exec(ctx, fmt.Sprintf(`SET LOCAL statement_timeout = %d; UPDATE chaos_items SET payload = 'undone'
		WHERE id IN (SELECT id FROM chaos_items WHERE stream_id = %d ORDER BY ordinal DESC LIMIT 4); SELECT 1 / 0`, c.random.IntN(12), stream)).ReadAll()
	if serverError, ok := errors.AsType[*pgconn.PgError](err); ok && (serverError.Code == pgerrcode.QueryCanceled || serverError.Code == pgerrcode.DivisionByZero) {
		_, err = c.execute(ctx, "ROLLBACK TO undone")
	}
	return err
}
