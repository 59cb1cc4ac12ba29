package admin

import (
	"context"
	"errors"
	"io"
	"strings"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/meta/state"
	"ordex.invalid/ordex.git/internal/replication"
)

var ListDroppedFields = listDroppedFields

type KeyValue = keyValue

func (c *Client) BeginRecovery(ctx context.Context, plan *RecoveryPlan) error {
	return c.beginRecovery(ctx, plan, io.Discard)
}

func (c *Client) WaitForReopening(ctx context.Context) error {
	_, err := waitForReopening(ctx, c.getClusterStatus, nil)
	return err
}

// HasReplica reports whether a store answers, and has entries of a group.
func (c *Client) HasReplica(ctx context.Context, store replication.Node, groupID uint32) bool {
	return len(replication.NewCoordinator(c.node).FindSurvivors(ctx, groupID, replication.Position{}, []replication.Node{store}).Replicas) > 0
}

// ReadRows returns the entries of a table's primary index.
func (c *Client) ReadRows(ctx context.Context, tableName string) (rows []keyValue, err error) {
	layout, err := c.GetLayout(ctx, tableName)
	if err != nil {
		return nil, err
	}
	ranges := layout.Indexes[0]
	err = c.runWithReader(ctx, func(reader *kv.Reader) (err error) {
		scan := kv.Scan{Start: ranges[0].Start, End: ranges[len(ranges)-1].End, PageBytes: scanPageBytes}
		for hasMore := true; hasMore && err == nil; {
			var page []keyValue
			page, hasMore, err = readPage(ctx, reader, &scan)
			rows = append(rows, page...)
		}
		return err
	})
	return rows, err
}

// RestoreRowsAndRepair writes earlier rows, as the loss of their group's log would, and returns the output of the table's repair.
func (c *Client) RestoreRowsAndRepair(ctx context.Context, tableName string, rows []keyValue) (string, error) {
	var output strings.Builder
	err := c.runWithKVClient(ctx, func(client *kv.Client) error {
		recovery := &tableRecovery{Client: c, kv: client, recovery: &metapb.Recovery{}, output: &output}
		schema, err := recovery.loadSchema(ctx)
		if err != nil {
			return err
		}
		err = recovery.commit(ctx, func(_ *kv.Reader, transaction *kv.Transaction) error {
			for _, row := range rows {
				transaction.Put(row.key, row.value)
			}
			return nil
		})
		table, _ := schema.GetTable(tableName)
		return errors.Join(err, recovery.verifyTable(ctx, table))
	})
	return output.String(), err
}

// MarkMetaBehind begins a recovery of meta without waiting for the stores to show that it lacks entries.
func (c *Client) MarkMetaBehind(ctx context.Context) error {
	coordinator := replication.NewCoordinator(c.node)
	survey, err := coordinator.SurveyMeta(ctx, c.node.Config().MetaAddresses)
	if err != nil {
		return err
	}
	return coordinator.ForceMetaEpoch(ctx, survey, state.WrapCommand(metapb.MethodMarkMetaBehind, nil))
}
