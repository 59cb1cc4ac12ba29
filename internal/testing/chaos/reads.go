package chaos

import (
	"context"
	"fmt"
	"time"

	"ordex.invalid/ordex.git/internal/testing/chaos/history"
)

func sortByOrdinal(i item) [2]int64           { return [2]int64{i.stream, i.ordinal} }
func sortByOrdinalDescending(i item) [2]int64 { return [2]int64{-i.stream, -i.ordinal} }

// pageQueries read the stream $1.
var pageQueries = []*itemQuery{
	{
		sql:        `SELECT * FROM chaos_items WHERE stream_id = $1 ORDER BY ordinal DESC LIMIT 30`,
		getSortKey: sortByOrdinalDescending, isByOrdinal: true, limit: 30,
	},
	{
		sql: `SELECT i.stream_id, i.ordinal, i.id, i.tag, d.line, d.value, s.version
FROM (SELECT * FROM chaos_items WHERE stream_id = $1 ORDER BY ordinal DESC LIMIT 10) i
LEFT JOIN chaos_details d ON d.item_id = i.id JOIN chaos_streams s ON s.id = i.stream_id ORDER BY i.ordinal DESC, d.line`,
		getSortKey: sortByOrdinalDescending, isByOrdinal: true, limit: 10,
	},
	{
		sql:        `SELECT stream_id, ordinal, id FROM chaos_items WHERE stream_id = $1 ORDER BY ordinal`,
		getSortKey: sortByOrdinal, isByOrdinal: true,
	},
}

// mergeQuery merges the index spans of three streams.
var mergeQuery = &itemQuery{
	sql:        `SELECT * FROM chaos_items WHERE stream_id IN ($1, $2, $3) ORDER BY ordinal, id`,
	getSortKey: func(i item) [2]int64 { return [2]int64{i.ordinal, i.getID()} }, isByOrdinal: true,
}

// These queries read all item streams.
var (
	joinScanQuery = &itemQuery{
		sql: `SELECT i.*, d.line, d.value, s.version FROM chaos_items i LEFT JOIN chaos_details d ON d.item_id = i.id
JOIN chaos_streams s ON s.id = i.stream_id WHERE i.stream_id >= 0 ORDER BY i.stream_id, i.ordinal, d.line`,
		getSortKey: sortByOrdinal, isByOrdinal: true,
	}
	scanQueries = []*itemQuery{
		joinScanQuery,
		{
			sql:        `SELECT * FROM chaos_items WHERE stream_id >= 0 ORDER BY stream_id DESC, ordinal DESC`,
			getSortKey: sortByOrdinalDescending, isByOrdinal: true,
		},
		{
			sql:        `SELECT * FROM chaos_items ORDER BY id`,
			getSortKey: func(i item) [2]int64 { return [2]int64{i.getID()} },
		},
		{
			sql:        `SELECT i.stream_id, i.ordinal, i.id, d.line, d.value FROM chaos_items i LEFT JOIN chaos_details d ON d.item_id = i.id ORDER BY i.id DESC, d.line`,
			getSortKey: func(i item) [2]int64 { return [2]int64{-i.getID()} },
		},
	}
	// tagQuery uses chaos_items_by_tag while that index exists.
	tagQuery = &itemQuery{
		sql:        `SELECT stream_id, ordinal, id, tag FROM chaos_items WHERE tag >= 0 ORDER BY tag, id`,
		getSortKey: func(i item) [2]int64 { return [2]int64{i.getTag(), i.getID()} },
	}
	// sortQuery has an order that no index gives.
	sortQuery = &itemQuery{
		sql:        `SELECT * FROM chaos_items ORDER BY -id`,
		getSortKey: func(i item) [2]int64 { return [2]int64{-i.getID()} },
	}
	exportQuery = &itemQuery{
		sql: `SELECT i.*, p.padding FROM chaos_items i JOIN chaos_paddings p ON p.id = i.stream_id
WHERE i.stream_id >= 0 ORDER BY i.stream_id, i.ordinal`,
		getSortKey: sortByOrdinal, isByOrdinal: true,
	}
)

// readItems runs a query on the given streams, which are its parameters, or else on all item streams.
func (c *client) readItems(ctx context.Context, event *history.Event, query *itemQuery, streams ...int64) error {
	return c.readItemsWithHook(ctx, event, query, func() {}, streams...)
}

func (c *client) readItemsWithHook(ctx context.Context, event *history.Event, query *itemQuery, afterRow func(), streams ...int64) error {
	checker := resultChecker{query: query, event: event, streams: streams}
	if len(streams) == 0 {
		for stream := range itemStreamCount {
			checker.streams = append(checker.streams, stream)
		}
	}
	_, err := c.query(ctx, func(values row) {
		checker.checkRow(values)
		afterRow()
	}, query.sql, streams...)
	checker.finish(err == nil)
	return err
}

func (c *client) readPage(ctx context.Context, event *history.Event) error {
	queryIndex, stream := c.random.IntN(len(pageQueries)), c.random.Int64N(shortStreamCount)
	event.Detail += fmt.Sprintf("page query %d, stream %d", queryIndex, stream)
	return c.readItems(ctx, event, pageQueries[queryIndex], stream)
}

func (c *client) readMergedStreams(ctx context.Context, event *history.Event) error {
	streams := c.drawStreams(3, shortStreamCount)
	event.Detail = fmt.Sprint(streams)
	return c.readItems(ctx, event, mergeQuery, streams...)
}

// drawStreams returns count different streams below limit.
func (c *client) drawStreams(count int, limit int64) []int64 {
	var streams []int64
	for _, stream := range c.random.Perm(int(limit))[:count] {
		streams = append(streams, int64(stream))
	}
	return streams
}

func (c *client) readVersions(ctx context.Context, event *history.Event) error {
	var nextStream int64
	_, err := c.query(ctx, func(values row) {
		event.RowCount++
		if stream := values.getNumber("id"); stream == nextStream {
			event.Observe(stream, values.getNumber("version"))
			nextStream++
		} else {
			event.AddViolation(history.Completeness, fmt.Sprintf("chaos_streams returned stream %d; expected %d", stream, nextStream))
		}
	}, `SELECT id, version FROM chaos_streams ORDER BY id`)
	if err == nil && nextStream != streamCount {
		event.AddViolation(history.Completeness, fmt.Sprintf("chaos_streams returned %d of %d streams", nextStream, streamCount))
	}
	return err
}

// readInTransaction demands that one snapshot lasts through writes, moves and garbage collection.
func (c *client) readInTransaction(ctx context.Context, event *history.Event) error {
	if err := c.begin(ctx); err != nil {
		return err
	}
	if err := c.readVersions(ctx, event); err != nil {
		return err
	}
	for range 4 {
		if !c.isFinal {
			sleepRandomly(ctx, c.random, 2*time.Second)
		}
		if err := c.readPage(ctx, event); err != nil {
			return err
		}
		event.Detail += "; "
	}
	return c.commit(ctx, event)
}

// setLimits sets the session's memory budget and statement timeout.
func (c *client) setLimits(ctx context.Context, event *history.Event, budget string, timeoutMilliseconds int) error {
	event.Detail += fmt.Sprintf("budget %s, timeout %d ms", budget, timeoutMilliseconds)
	return c.connection.Exec(ctx, fmt.Sprintf("SET ordex.query_memory_budget = '%s'; SET statement_timeout = %d", budget, timeoutMilliseconds)).Close()
}

// scanItems sweeps the budget and the timeout, either of which may end the result at any row.
func (c *client) scanItems(ctx context.Context, event *history.Event) error {
	budget := drawElement(c.random, "48kB", "128kB", "256kB", "1MB", "16MB")
	timeoutMilliseconds := 0
	queryIndex := c.random.IntN(len(scanQueries))
	if c.isFinal {
		budget, queryIndex = "1MB", 0
	} else if c.random.IntN(6) == 0 {
		timeoutMilliseconds = 5 + c.random.IntN(50)
	}
	event.Detail = fmt.Sprintf("scan query %d, ", queryIndex)
	if err := c.setLimits(ctx, event, budget, timeoutMilliseconds); err != nil {
		return err
	}
	return c.readItems(ctx, event, scanQueries[queryIndex])
}

// exportItems stops reading in mid-result, so that the query outlives faults and range changes.
func (c *client) exportItems(ctx context.Context, event *history.Event) error {
	if err := c.setLimits(ctx, event, "1MB", 0); err != nil {
		return err
	}
	stallRow := 1 + c.random.Int64N(1000)
	return c.readItemsWithHook(ctx, event, exportQuery, func() {
		if event.RowCount == stallRow && !c.isFinal {
			sleepRandomly(ctx, c.random, 8*time.Second)
		}
	})
}

// sortBeyondBudget checks the rows of a sort that is several times the budget. Then it forbids the
// temporary file, so that any row shows that Ordex buffered more than it may.
func (c *client) sortBeyondBudget(ctx context.Context, event *history.Event) error {
	if err := c.setLimits(ctx, event, "128kB", 0); err != nil {
		return err
	}
	if err := c.readItems(ctx, event, sortQuery); err != nil {
		return err
	}
	if _, err := c.execute(ctx, "SET temp_file_limit = 0"); err != nil {
		return err
	}
	hasRow := false
	_, err := c.query(ctx, func(row) { hasRow = true }, `SELECT payload FROM chaos_items ORDER BY payload`)
	if c.isOrdex && (err == nil || hasRow) {
		event.AddViolation(history.Memory, "a sort of about 900 kB ran within a budget of 128 kB and without a temporary file")
	}
	// This fails only with the connection, and so with its settings.
	_, _ = c.execute(ctx, "RESET temp_file_limit")
	return err
}

func (c *client) readBatch(ctx context.Context, event *history.Event) error {
	_, err := c.query(ctx, func(values row) {
		rowCount := values.getNumber("count")
		lowest := values.getNumber("min")
		highest := values.getNumber("max")
		description := fmt.Sprintf("chaos_batches has %d rows of batches %d to %d; expected %d of one batch", rowCount, lowest, highest, batchRowCount)
		switch {
		case lowest != highest:
			event.AddViolation(history.Snapshot, description)
		case rowCount != batchRowCount:
			event.AddViolation(history.Completeness, description)
		default:
			event.Observe(bulkStream, lowest)
		}
	}, `SELECT count(*), min(batch), max(batch) FROM chaos_batches`)
	return err
}

// probeBatch reads one hot key of each of three consecutive batches, so that caches hold both rows
// and absences when a large transaction changes them.
func (c *client) probeBatch(ctx context.Context, event *history.Event) error {
	batch, index := c.committedBatch.Load(), c.random.Int64N(2)
	event.Detail = fmt.Sprintf("row %d around batch %d", index, batch)
	rowCount, err := c.query(ctx, func(values row) { event.Observe(bulkStream, values.getNumber("batch")) },
		`SELECT batch FROM chaos_batches WHERE id IN ($1, $2, $3)`, getBatchRowID(batch-1, index), getBatchRowID(batch, index), getBatchRowID(batch+1, index))
	if err == nil && rowCount != 1 && c.committedBatch.Load() == batch {
		event.AddViolation(history.Snapshot, fmt.Sprintf("%d batches have the row; expected 1", rowCount))
	}
	return err
}

// readClaims must run after the last claim has ended.
func (c *client) readClaims(ctx context.Context, event *history.Event) error {
	claims, serialNumbers := []history.Claim{}, map[int64]bool{}
	_, err := c.query(ctx, func(values row) {
		number := values.getNumber("serial_number")
		if serialNumbers[number] {
			event.AddViolation(history.Durability, fmt.Sprintf("the serial number %d was handed out twice", number))
		}
		serialNumbers[number] = true
		claims = append(claims, history.Claim{ID: values.getNumber("id"), Name: values.getNumber("name")})
	}, `SELECT * FROM chaos_claims`)
	if err == nil {
		event.Claims = claims
	}
	return err
}
