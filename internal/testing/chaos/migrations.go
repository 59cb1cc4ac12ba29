package chaos

import (
	"context"
	"fmt"

	"ordex.invalid/ordex.git/internal/testing/chaos/history"
)

var (
	appendReceiptAction = action{name: "append_receipt", run: (*client).appendReceipt, timeout: shortTimeout}
	countReceiptsAction = action{name: "count_receipts", run: (*client).countReceipts, timeout: shortTimeout}
	rewriteTableAction  = action{name: "rewrite_table", run: (*client).rewriteReceipts, timeout: longTimeout}
)

// appendReceipt fails with an unexpected SQLSTATE if the sequence repeats a value.
func (c *client) appendReceipt(ctx context.Context, _ *history.Event) error {
	_, err := c.execute(ctx, "INSERT INTO chaos_receipts VALUES (nextval('chaos_receipts_id_seq'))")
	if err == nil {
		c.receiptCount.Add(1)
	}
	return err
}

// rewriteReceipts copies the table twice under its lock.
func (c *client) rewriteReceipts(ctx context.Context, _ *history.Event) error {
	return c.connection.Exec(ctx, `BEGIN; ALTER TABLE chaos_receipts DROP CONSTRAINT chaos_receipts_pkey; SELECT pg_sleep(0.3);
		ALTER TABLE chaos_receipts ADD PRIMARY KEY (id); COMMIT`).Close()
}

func (c *client) countReceipts(ctx context.Context, event *history.Event) error {
	acknowledgedCount := c.receiptCount.Load()
	_, err := c.query(ctx, func(values row) {
		if rowCount := values.getNumber("count"); rowCount < acknowledgedCount {
			event.AddViolation(history.Durability, fmt.Sprintf("a rewritten table has %d rows after %d acknowledged inserts", rowCount, acknowledgedCount))
		}
	}, "SELECT count(*) FROM chaos_receipts")
	return err
}
