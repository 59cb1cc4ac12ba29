package chaos

import (
	"bytes"
	"context"
	"fmt"
	"strings"
)

// relation is a table or an index, with the bound of its first key column.
type relation struct {
	name       string
	definition string
	maxKey     int64
}

var relations = []relation{
	{"chaos_streams", "CREATE TABLE chaos_streams (id bigint PRIMARY KEY, version bigint NOT NULL)", streamCount},
	{"chaos_paddings", "CREATE TABLE chaos_paddings (id bigint PRIMARY KEY, padding text NOT NULL)", streamCount},
	{"chaos_items", `CREATE TABLE chaos_items (id bigint PRIMARY KEY, stream_id bigint NOT NULL, ordinal bigint NOT NULL,
tag bigint NOT NULL, payload text NOT NULL)`, keySpace},
	{"", "CREATE INDEX chaos_items_by_stream ON chaos_items (stream_id, ordinal)", itemStreamCount},
	{"chaos_details", "CREATE TABLE chaos_details (item_id bigint, line bigint, value bigint NOT NULL, PRIMARY KEY (item_id, line))", keySpace},
	{"chaos_claims", "CREATE TABLE chaos_claims (id bigint PRIMARY KEY, name bigint NOT NULL, serial_number bigserial)", keySpace},
	{"", "CREATE UNIQUE INDEX chaos_claims_by_name ON chaos_claims (name)", keySpace},
	{"chaos_batches", "CREATE TABLE chaos_batches (id bigint PRIMARY KEY, batch bigint NOT NULL, payload text NOT NULL)", keySpace},
	{"chaos_parents", "CREATE TABLE chaos_parents (id bigint PRIMARY KEY)", keySpace},
	{"chaos_references", "CREATE TABLE chaos_references (id bigint PRIMARY KEY, parent_id bigint NOT NULL REFERENCES chaos_parents ON DELETE CASCADE)", keySpace},
	{"chaos_guarded", "CREATE TABLE chaos_guarded (id bigint PRIMARY KEY, client_count bigint NOT NULL, server_count bigint NOT NULL)", keySpace},
	{"chaos_receipts", "CREATE TABLE chaos_receipts (id bigserial PRIMARY KEY)", keySpace},
	{"chaos_mirror", "CREATE TABLE chaos_mirror (id bigint PRIMARY KEY, amount bigint NOT NULL)", keySpace},
	{"chaos_migrated", "CREATE TABLE chaos_migrated (id bigint PRIMARY KEY, amount integer NOT NULL)", keySpace},
	{"", "CREATE INDEX chaos_even_amounts ON chaos_migrated ((" + indexedAmount + " % 7)) INCLUDE (amount) WHERE " + indexedAmount + " % 2 = 0", 8},
	// It starts in one range, which is long enough for a scan to need several steps.
	{"chaos_feeds", "CREATE TABLE chaos_feeds (feed_id bigint, position bigint, PRIMARY KEY (feed_id, position))", keySpace},
}

// descendingKeys mirrors the index of the streams in half of the runs. New entries then go to the
// start of their span instead of its end, and every query scans in the other direction.
var descendingKeys = strings.NewReplacer("(stream_id, ordinal)", "(stream_id DESC, ordinal DESC)")

func listTableNames() []string {
	var names []string
	for _, r := range relations {
		if r.name != "" {
			names = append(names, r.name)
		}
	}
	return names
}

// createSchema replaces the chaos tables with new ones that hold version 0 of every stream.
func (c *client) createSchema(ctx context.Context) error {
	for _, name := range listTableNames() {
		if _, err := c.execute(ctx, "DROP TABLE IF EXISTS "+name+" CASCADE"); err != nil {
			return err
		}
	}
	isDescending := c.random.IntN(2) == 0
	for _, r := range relations {
		sql := r.definition
		if isDescending {
			sql = descendingKeys.Replace(sql)
		}
		if c.isOrdex {
			head, _, _ := strings.Cut(sql, " WHERE ")
			sql = fmt.Sprintf("%s WITH (split_count = 8, split_min = 0, split_max = %d)%s", head, r.maxKey, sql[len(head):])
		}
		if _, err := c.execute(ctx, sql); err != nil {
			return fmt.Errorf("%s: %w", sql, err)
		}
	}
	var streams, paddings, items, details bytes.Buffer
	for stream := range streamCount {
		fmt.Fprintf(&streams, "%d\t0\n", stream)
		fmt.Fprintf(&paddings, "%d\t%s\n", stream, padding)
	}
	for stream, windowSize := range windowSizes {
		for ordinal := range windowSize {
			i := item{int64(stream), ordinal}
			fmt.Fprintf(&items, "%d\t%d\t%d\t%d\t%s\n", i.getID(), stream, ordinal, i.getTag(), i.getPayload())
			for line := int64(1); line <= i.getLineCount(); line++ {
				fmt.Fprintf(&details, "%d\t%d\t%d\n", i.getID(), line, i.getLineValue(line))
			}
		}
	}
	for table, data := range map[string]*bytes.Buffer{
		"chaos_streams": &streams, "chaos_paddings": &paddings, "chaos_items": &items, "chaos_details": &details,
		"chaos_batches": formatBatch(0), "chaos_feeds": formatFeeds(),
	} {
		if err := c.copyRows(ctx, table, data); err != nil {
			return err
		}
	}
	return nil
}

func getBatchRowID(batch, index int64) int64 { return scatter((batch+1)*batchRowCount + index) }

// formatBatch returns COPY data that is large enough for a transaction to flush it in parts.
func formatBatch(batch int64) *bytes.Buffer {
	var data bytes.Buffer
	payload := strings.Repeat("x", 800)
	for index := range int64(batchRowCount) {
		fmt.Fprintf(&data, "%d\t%d\t%s\n", getBatchRowID(batch, index), batch, payload)
	}
	return &data
}
