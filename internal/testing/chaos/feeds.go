package chaos

import (
	"bytes"
	"context"
	"fmt"
	"strconv"
	"strings"

	"ordex.invalid/ordex.git/internal/testing/chaos/history"
)

// At version v, each feed in chaos_feeds has the positions (-v-feedLength, -v]. Every transaction thus
// inserts at the start of every feed, and a background scan of the table, such as a store's cache
// warmer, races with a write wherever it stops and resumes.
const (
	feedCount  = 16
	feedLength = 300
)

// isInAnyFeed names the feeds one by one, so that each is read as a span that caches can hold.
var isInAnyFeed = func() string {
	var feedIDs []string
	for feedID := range feedCount {
		feedIDs = append(feedIDs, strconv.Itoa(feedID))
	}
	return "feed_id IN (" + strings.Join(feedIDs, ", ") + ")"
}()

// formatFeeds returns the COPY data of version 0.
func formatFeeds() *bytes.Buffer {
	var data bytes.Buffer
	for feedID := range feedCount {
		for position := range feedLength {
			fmt.Fprintf(&data, "%d\t%d\n", feedID, -position)
		}
	}
	return &data
}

// advanceFeeds moves the last row of every feed to its start.
func (c *client) advanceFeeds(ctx context.Context, event *history.Event) error {
	if err := c.begin(ctx); err != nil {
		return err
	}
	version, err := c.raiseVersion(ctx, event, feedStream)
	if err != nil {
		return err
	}
	sql := `UPDATE chaos_feeds SET position = $1 WHERE position = $2 AND ` + isInAnyFeed
	if err := c.executeExactly(ctx, event, feedCount, sql, -version-feedLength, -version); err != nil {
		return err
	}
	return c.commit(ctx, event)
}

func (c *client) readFeeds(ctx context.Context, event *history.Event) error {
	rowCount, err := c.query(ctx, func(values row) {
		count := values.getNumber("count")
		lowest := values.getNumber("min")
		highest := values.getNumber("max")
		if count != feedLength || highest-lowest+1 != feedLength {
			event.AddViolation(history.Completeness, fmt.Sprintf("feed %d has %d rows with positions %d to %d; expected %d consecutive ones",
				values.getNumber("feed_id"), count, -highest, -lowest, feedLength))
			return
		}
		event.Observe(feedStream, lowest)
	}, `SELECT feed_id, count(*), min(-position), max(-position) FROM chaos_feeds WHERE `+isInAnyFeed+` GROUP BY feed_id`)
	if err == nil && rowCount != feedCount {
		event.AddViolation(history.Completeness, fmt.Sprintf("chaos_feeds has %d feeds; expected %d", rowCount, feedCount))
	}
	return err
}
