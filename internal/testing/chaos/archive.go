package chaos

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"time"

	archivefiles "ordex.invalid/ordex.git/internal/api/backup"
	"ordex.invalid/ordex.git/internal/api/backup/continuous"
	"ordex.invalid/ordex.git/internal/api/bulkpb"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/segment"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/testing/chaos/history"
	"ordex.invalid/ordex.git/internal/testing/indexscan"
	"ordex.invalid/ordex.git/internal/tools/backup"
)

// archiveRetention makes a run take several base backups, and delete the first.
const archiveRetention = 30 * time.Second

// archiveChecker compares snapshots of all indexes with what the continuous backup gives at their timestamps.
type archiveChecker struct {
	*testbed
	node    *transport.Node
	client  *kv.Client
	archive *continuous.Archive
	// expected is the snapshot at timestamp, or nil if that has been compared.
	expected  map[uint32]map[string]string
	timestamp uint64
}

func (t *testbed) startArchive(ctx context.Context, location string) (c *archiveChecker, err error) {
	if _, err := backup.StartContinuous(ctx, backup.Options{DSN: t.cluster.DSNs[0], Location: location}, archiveRetention); err != nil {
		return nil, err
	}
	c = &archiveChecker{testbed: t}
	if c.archive, err = continuous.Open(ctx, location); err != nil {
		return nil, err
	}
	if c.node, err = transport.NewNode(t.cluster.ClientConfig); err != nil {
		return nil, err
	}
	if c.client, err = kv.Open(ctx, c.node, kv.Config{DisableHotCache: true}); err != nil {
		c.node.Close()
	}
	return c, err
}

func (c *archiveChecker) close() {
	c.client.Close()
	c.node.Close()
}

func (c *archiveChecker) compareRepeatedly(ctx context.Context) {
	for random := newRandom(c.options.Seed, "archive"); sleepRandomly(ctx, random, 4*time.Second); {
		for c.compareSnapshot(ctx) != nil && wait.Sleep(ctx, 300*time.Millisecond) == nil {
		}
	}
}

// finish compares any pending snapshot and a new one, and ends the continuous backup.
func (c *archiveChecker) finish(ctx context.Context, location string) (err error) {
	if c.expected != nil {
		err = waitUntil(ctx, history.Progress, func() error { return c.compareSnapshot(ctx) })
	}
	if err == nil {
		err = waitUntil(ctx, history.Progress, func() error { return c.compareSnapshot(ctx) })
	}
	if err == nil {
		_, err = backup.StopContinuous(ctx, backup.Options{DSN: c.cluster.DSNs[0], Location: location})
	}
	return err
}

// compareSnapshot records a comparison in the history. After an error, the next call continues with the same snapshot.
func (c *archiveChecker) compareSnapshot(ctx context.Context) error {
	event := &history.Event{Client: "archive", Action: "compare_archive", Start: c.history.GetTime(), Outcome: history.Succeeded}
	if err := c.readSnapshot(ctx); err != nil {
		return err
	}
	plan, err := c.archive.PlanTimestamp(ctx, c.timestamp)
	if err == nil && plan.Timestamp != c.timestamp {
		// A full disk may end the chain of log files.
		if latest, err := c.archive.PlanTimestamp(ctx, math.MaxUint64); err == nil && latest.Timestamp > c.timestamp && c.hasFilledDisks.Load() {
			c.expected = nil
		}
		return fmt.Errorf("the continuous backup has timestamp %d, expected %d", plan.Timestamp, c.timestamp)
	}
	if err == nil {
		err = c.comparePlan(ctx, plan)
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if err != nil {
		event.AddViolation(history.Durability, fmt.Sprintf("the continuous backup at timestamp %d: %v", c.timestamp, err))
	}
	c.expected = nil
	c.history.Add(event)
	return nil
}

func (c *archiveChecker) readSnapshot(ctx context.Context) (err error) {
	if c.expected != nil {
		return nil
	}
	reader := c.client.NewReader()
	defer reader.End()
	if err := reader.Begin(ctx); err != nil {
		return err
	}
	c.timestamp = reader.Snapshot().Timestamp
	c.expected, err = indexscan.ReadAllIndexes(ctx, reader)
	return err
}

func (c *archiveChecker) comparePlan(ctx context.Context, plan *continuous.Plan) (err error) {
	archived := map[uint32]map[string]string{}
	for _, indexID := range indexscan.ListPublicIndexes(plan.Catalog.Tables) {
		if archived[indexID], err = c.readExport(ctx, plan.Exports[indexID], indexID); err != nil {
			return err
		}
	}
	err = plan.VisitChanges(ctx, func(change storepb.Change) { indexscan.ApplyChange(archived[encoding.GetIndexID(change.Key)], change) })
	if err == nil && len(archived) != len(c.expected) {
		return fmt.Errorf("it has %d indexes, expected %d", len(archived), len(c.expected))
	}
	for indexID, entries := range c.expected {
		if err == nil && (archived[indexID] == nil || !maps.Equal(archived[indexID], entries)) {
			return fmt.Errorf("its %d entries of index %d differ from the %d of the snapshot", len(archived[indexID]), indexID, len(entries))
		}
	}
	return err
}

func (c *archiveChecker) readExport(ctx context.Context, export *continuous.Export, indexID uint32) (map[string]string, error) {
	entries := map[string]string{}
	for _, extent := range export.GetManifest().GetExtents() {
		if encoding.GetIndexID(extent.Start) != indexID {
			continue
		}
		files, err := archivefiles.Open(ctx, c.archive.GetLocation(export.Directory))
		if err == nil {
			err = errors.Join(
				scanBackupFile(ctx, files, extent, extent.BaseChecksum, func(key, value []byte) { entries[string(key)] = string(value) }),
				scanBackupFile(ctx, files, extent, extent.DeltaChecksum, func(key, stored []byte) {
					value, isLive := archivefiles.DecodeDeltaValue(stored)
					indexscan.ApplyChange(entries, storepb.Change{Key: key, Value: value, IsLive: isLive})
				}))
		}
		if err != nil {
			return nil, err
		}
	}
	return entries, nil
}

func scanBackupFile(ctx context.Context, files *archivefiles.Archive, extent *bulkpb.BackupExtent, checksum []byte, visit func(key, value []byte)) error {
	if len(checksum) == 0 {
		return nil
	}
	content, err := files.ReadSegment(ctx, checksum, nil)
	if err != nil {
		return err
	}
	index, err := segment.ReadIndex(bytes.NewReader(content), int64(len(content)))
	if err != nil {
		return err
	}
	var entries segment.Iterator
	entries.Reset(bytes.NewReader(content), index, segment.IteratorOptions{Start: extent.Start, End: extent.End})
	for isValid := entries.First(); isValid; isValid = entries.Next() {
		visit(entries.Key(), entries.Value())
	}
	return entries.Err()
}
