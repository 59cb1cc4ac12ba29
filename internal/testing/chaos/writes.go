package chaos

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"

	"ordex.invalid/ordex.git/internal/testing/chaos/history"
)

var errRolledBack = errors.New("the client rolled back")

// advanceStreams raises one or two item streams by a version, in one transaction over many groups.
// Writers choose streams independently, so they conflict, and in either order.
func (c *client) advanceStreams(ctx context.Context, event *history.Event) error {
	streams := c.drawStreams(2+c.random.IntN(2), itemStreamCount)
	lockedStream, streams := streams[0], streams[1:]
	event.Detail = fmt.Sprint(streams)
	if err := c.begin(ctx); err != nil {
		return err
	}
	if c.random.IntN(4) == 0 {
		version, err := c.readVersion(ctx, event, lockedStream, drawElement(c.random, " FOR UPDATE", " FOR SHARE"))
		if err != nil {
			return err
		}
		event.Locked = history.Versions{lockedStream: version}
	}
	for _, stream := range streams {
		version, err := c.raiseVersion(ctx, event, stream)
		if err != nil {
			return err
		}
		if err := c.replaceItems(ctx, event, stream, version); err != nil {
			return err
		}
	}
	if err := c.writeAndUndo(ctx, streams[0]); err != nil {
		return err
	}
	if c.random.IntN(4) == 0 {
		if err := c.readOwnWrites(ctx, event, streams[0]); err != nil {
			return err
		}
	}
	if c.random.IntN(20) == 0 {
		return errRolledBack
	}
	return c.commit(ctx, event)
}

func (c *client) readVersion(ctx context.Context, event *history.Event, stream int64, lockingClause string) (int64, error) {
	version := int64(-1)
	_, err := c.query(ctx, func(values row) { version = values.getNumber("version") }, `SELECT version FROM chaos_streams WHERE id = $1`+lockingClause, stream)
	if err != nil {
		return 0, err
	}
	if version < 0 {
		event.AddViolation(history.Completeness, fmt.Sprintf("stream %d is absent from chaos_streams", stream))
		return 0, errInconsistent
	}
	event.Observe(stream, version)
	return version, nil
}

// raiseVersion reads a stream's version, writes the next, and returns the old one. The read and
// the write are separate, so only conflict detection prevents a lost update.
func (c *client) raiseVersion(ctx context.Context, event *history.Event, stream int64) (int64, error) {
	version, err := c.readVersion(ctx, event, stream, "")
	if err != nil {
		return 0, err
	}
	if event.Written == nil {
		event.Written = history.Versions{}
	}
	event.Written[stream] = version + 1
	return version, c.executeExactly(ctx, event, 1, `UPDATE chaos_streams SET version = $1 WHERE id = $2`, version+1, stream)
}

// replaceItems takes the rows of a stream from version to the next; see item.
func (c *client) replaceItems(ctx context.Context, event *history.Event, stream, version int64) error {
	windowSize := windowSizes[stream]
	deleted := item{stream, 2*version + 1}
	inserted := item{stream, 2*version + windowSize}
	updated := item{stream, 2*version + windowSize + 1}
	type statement struct {
		rowCount   int64
		sql        string
		parameters []int64
	}
	statements := []statement{
		{1, `UPDATE chaos_items SET ordinal = $1, tag = $2, payload = '` + updated.getPayload() + `' WHERE id = $3`, []int64{updated.ordinal, updated.getTag(), updated.getID()}},
		{1, `DELETE FROM chaos_items WHERE stream_id = $1 AND ordinal = $2`, []int64{stream, deleted.ordinal}},
		{deleted.getLineCount(), `DELETE FROM chaos_details WHERE item_id = $1`, []int64{deleted.getID()}},
		{1, `INSERT INTO chaos_items VALUES ($1, $2, $3, $4, '` + inserted.getPayload() + `')`, []int64{inserted.getID(), stream, inserted.ordinal, inserted.getTag()}},
	}
	for line := int64(1); line <= inserted.getLineCount(); line++ {
		statements = append(statements, statement{1, `INSERT INTO chaos_details VALUES ($1, $2, $3)`, []int64{inserted.getID(), line, inserted.getLineValue(line)}})
	}
	for _, s := range statements {
		if err := c.executeExactly(ctx, event, s.rowCount, s.sql, s.parameters...); err != nil {
			return err
		}
	}
	return nil
}

// readOwnWrites keeps its versions out of the history, since they are not yet committed.
func (c *client) readOwnWrites(ctx context.Context, event *history.Event, stream int64) error {
	var read history.Event
	err := c.readItems(ctx, &read, pageQueries[c.random.IntN(2)], stream)
	event.Violations = append(event.Violations, read.Violations...)
	if err == nil && !maps.Equal(read.Read, history.Versions{stream: event.Written[stream]}) {
		event.AddViolation(history.Snapshot, fmt.Sprintf("the transaction wrote %v and then read %v", event.Written, read.Read))
	}
	return err
}

// incrementCounter is a single statement, which the gateway itself retries on a conflict.
func (c *client) incrementCounter(ctx context.Context, event *history.Event) error {
	event.Written, event.CommitStart = history.Versions{counterStream: history.AnyVersion}, event.Start
	var version int64
	sql := drawElement(c.random,
		`UPDATE chaos_streams SET version = version + 1 WHERE id = $1 RETURNING version`,
		`INSERT INTO chaos_streams VALUES ($1, 0) ON CONFLICT (id) DO UPDATE SET version = chaos_streams.version + 1 RETURNING version`)
	rowCount, err := c.query(ctx, func(values row) { version = values.getNumber("version") }, sql, counterStream)
	if err != nil {
		return err
	}
	if rowCount != 1 {
		event.AddViolation(history.Completeness, fmt.Sprintf("the increment affected %d rows", rowCount))
	}
	event.Written[counterStream] = version
	event.Observe(counterStream, version-1)
	return nil
}

// claimName inserts a unique name that all clients try in the same 100 ms, or an earlier one, which may have settled.
func (c *client) claimName(ctx context.Context, event *history.Event) error {
	interval := int64(event.Start / (100 * time.Millisecond))
	if c.random.IntN(3) == 0 {
		interval = c.random.Int64N(interval + 1)
	}
	event.Claim = &history.Claim{ID: scatter(c.claimCount.Add(1)), Name: scatter(interval)}
	event.CommitStart = event.Start
	return c.executeExactly(ctx, event, 1, `INSERT INTO chaos_claims VALUES ($1, $2)`, event.Claim.ID, event.Claim.Name)
}

// replaceBatch is a large transaction: it deletes one batch and copies the next in.
func (c *client) replaceBatch(ctx context.Context, event *history.Event) error {
	if err := c.begin(ctx); err != nil {
		return err
	}
	version, err := c.raiseVersion(ctx, event, bulkStream)
	if err != nil {
		return err
	}
	c.committedBatch.Store(version)
	if err := c.copyRows(ctx, "chaos_batches", formatBatch(version+1)); err != nil {
		return err
	}
	if err := c.executeExactly(ctx, event, batchRowCount, `DELETE FROM chaos_batches WHERE batch = $1`, version); err != nil {
		return err
	}
	return c.commit(ctx, event)
}

// addColumn changes the row format of a table under readers and writers.
func (c *client) addColumn(ctx context.Context, event *history.Event) error {
	event.Detail = drawElement(c.random, "chaos_streams", "chaos_details")
	_, err := c.execute(ctx, fmt.Sprintf("ALTER TABLE %s ADD COLUMN extra_%d bigint DEFAULT 7", event.Detail, event.Start))
	return err
}

// rebuildIndex creates an index under writes, reads all items through it, and drops it.
// An earlier attempt may have left the index behind.
func (c *client) rebuildIndex(ctx context.Context, event *history.Event) error {
	_, err := c.execute(ctx, `CREATE INDEX chaos_items_by_tag ON chaos_items (tag) INCLUDE (stream_id)`)
	if serverError, ok := errors.AsType[*pgconn.PgError](err); ok && serverError.Code == pgerrcode.DuplicateTable {
		event.Detail, err = "the index existed", nil
	}
	if err == nil {
		sleepRandomly(ctx, c.random, time.Second)
		err = c.readItems(ctx, event, tagQuery)
	}
	if err == nil {
		_, err = c.execute(ctx, `DROP INDEX IF EXISTS chaos_items_by_tag`)
	}
	return err
}
