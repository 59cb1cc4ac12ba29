package simulation

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/gateway/changelog"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/testing/indexscan"
)

// changeConsumer replays the change log into memory, and compares the result with snapshots.
type changeConsumer struct {
	*run
	client *kv.Client
	slot   changelog.Slot
	// indexes has the entries at timestamp, by index ID and key.
	indexes   map[uint32]map[string]string
	timestamp uint64
	// writtenKeys has the keys that the current commit has changed so far.
	writtenKeys map[string]bool
}

// startChangeConsumer returns a function that ends the consumer after a last comparison.
func (r *run) startChangeConsumer(t *testing.T, random *rand.Rand) (finish func()) {
	node, err := transport.NewNode(transport.Config{Network: r.network.Attach("consumer"), MetaAddresses: r.metaAddresses})
	require.NoError(t, err)
	c := &changeConsumer{run: r}
	c.client, err = kv.Open(t.Context(), node, kv.Config{DisableHotCache: true})
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	var task sync.WaitGroup
	task.Go(func() {
		setTraceName(context.Background(), "consumer")
		// Long pauses let the GC watermark pass the cursor.
		for wait.Sleep(ctx, drawDuration(random, draw(random, 100*time.Millisecond, time.Second, time.Second, 5*time.Second))) == nil {
			tracef("compares the change log after timestamp %d: %v", c.timestamp, c.compareWithSnapshot(ctx))
		}
	})
	return func() {
		cancel()
		task.Wait()
		r.waitUntil(progress, c.compareWithSnapshot)
		c.client.Close()
		node.Close()
	}
}

func (c *changeConsumer) activateSlot(ctx context.Context) error {
	log := changelog.NewClient(c.client.Cluster)
	stored, err := log.PutSlot(ctx, "consumer", metapb.SlotKind_SLOT_KIND_UNSPECIFIED, nil)
	if err == nil {
		c.slot, err = log.ClaimSlot(ctx, stored, 0)
	}
	if err == nil {
		_, err = c.slot.ReadInterval(ctx, 0)
	}
	return err
}

func (c *changeConsumer) compareWithSnapshot(ctx context.Context) error {
	if c.indexes == nil {
		if err := c.activateSlot(ctx); err != nil {
			return err
		}
	}
	reader := c.client.NewReader()
	defer reader.End()
	if err := reader.Begin(ctx); err != nil {
		return err
	}
	stored, err := indexscan.ReadAllIndexes(ctx, reader)
	if err != nil {
		return err
	}
	timestamp := reader.Snapshot().Timestamp
	for c.indexes != nil && c.timestamp < timestamp {
		if err := c.replayInterval(ctx, timestamp); sqlerror.HasCode(err, pgerrcode.ObjectNotInPrerequisiteState) {
			c.fail(durability, err.Error())
		} else if err != nil {
			return err
		}
	}
	for indexID, entries := range stored {
		if replayed := c.indexes[indexID]; replayed != nil && !maps.Equal(replayed, entries) {
			c.fail(durability, fmt.Sprintf("at timestamp %d, index %d has %x, but the change log gives %x", timestamp, indexID, entries, replayed))
		}
	}
	c.indexes, c.timestamp = stored, timestamp
	_, err = c.slot.Update(ctx, timestamp, 0, "")
	return err
}

// replayInterval has no effect if it fails.
func (c *changeConsumer) replayInterval(ctx context.Context, maxTimestamp uint64) error {
	interval, err := c.slot.ReadInterval(ctx, c.timestamp)
	if err != nil {
		return err
	}
	interval.Through = min(interval.Through, maxTimestamp)
	var records []storepb.ChangeRecord
	err = c.slot.ReadChanges(ctx, interval, func(record storepb.ChangeRecord) error {
		records = append(records, storepb.ChangeRecord{Timestamp: record.Timestamp, Changes: bytes.Clone(record.Changes)})
		return nil
	})
	if err != nil {
		return err
	}
	for _, edit := range interval.CatalogEdits {
		for _, indexID := range indexscan.ListPublicIndexes(edit.Tables) {
			if _, isKnown := c.indexes[indexID]; !isKnown && edit.Version <= interval.Through {
				c.indexes[indexID] = map[string]string{}
			}
		}
	}
	for _, publication := range interval.Publications {
		for _, indexID := range publication.IndexIds {
			c.indexes[indexID] = nil // The next snapshot loads it.
		}
	}
	minTimestamp := c.timestamp + 1
	for index, record := range records {
		if index == 0 || record.Timestamp != minTimestamp {
			c.writtenKeys = map[string]bool{}
		}
		if record.Timestamp < minTimestamp || record.Timestamp > interval.Through || record.VisitChanges(c.applyChange) != nil {
			c.fail(order, fmt.Sprintf("the change log has the record %x, expected one from timestamp %d to %d", record, minTimestamp, interval.Through))
		}
		minTimestamp = record.Timestamp
	}
	c.timestamp = interval.Through
	return nil
}

func (c *changeConsumer) applyChange(change storepb.Change) {
	isRepeated := c.writtenKeys[string(change.Key)]
	c.writtenKeys[string(change.Key)] = true
	entries := c.indexes[encoding.GetIndexID(change.Key)]
	if _, exists := entries[string(change.Key)]; entries != nil && exists != change.WasLive && !isRepeated {
		c.fail(durability, fmt.Sprintf("the change of key %x has WasLive %t, expected %t", change.Key, change.WasLive, exists))
	}
	indexscan.ApplyChange(entries, change)
}
