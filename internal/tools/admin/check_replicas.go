package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/bulkpb"
	"ordex.invalid/ordex.git/internal/api/feed"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/data/encoding"
)

// checkedGroupsPerStore keeps every store busy although a request waits for the slowest of its replicas.
const checkedGroupsPerStore = 2

// compareAllSpans reports whether it has compared all spans. A move makes their old owner refuse, so
// those that fail are routed again.
func (c *checker) compareAllSpans(ctx context.Context, spans []*storepb.Span) bool {
	err := repeatCall(ctx, func() error {
		view, err := c.client.getView(ctx)
		if err == nil && c.timestamp < view.GCWatermark {
			// The ranges of an index that was dropped since are gone, and their spans would count as empty.
			return fmt.Errorf("ranges are unchecked, since the snapshot %d is too old", c.timestamp)
		} else if err == nil {
			spans, err = c.compareSpans(ctx, view, spans)
		}
		return err
	})
	if err != nil {
		c.report.Problems = append(c.report.Problems, strings.Split(err.Error(), "\n")...)
	}
	return err == nil
}

// compareSpans compares spans at their owners in view, and returns those that failed.
func (c *checker) compareSpans(ctx context.Context, view *feed.View, spans []*storepb.Span) (failed []*storepb.Span, causes error) {
	// Each request has spans of one index.
	requests := map[uint32][][]*storepb.Span{}
	c.totalCount = c.doneCount
	for _, span := range spans {
		parts := map[uint32][]*storepb.Span{}
		for part := range view.Ranges.Clip(span.Start, span.End) {
			parts[part.GroupID] = append(parts[part.GroupID], &storepb.Span{Start: part.Start, End: part.End})
			c.totalCount++
		}
		for groupID, owned := range parts {
			requests[groupID] = slices.AppendSeq(requests[groupID], slices.Chunk(owned, maxSpansPerRequest))
		}
	}
	var calls errgroup.Group
	calls.SetLimit(max(maxParallelCalls, checkedGroupsPerStore*len(view.Topology.Stores)))
	for groupID, chunks := range requests {
		calls.Go(func() error {
			for index, chunk := range chunks {
				if err := c.compareReplicas(ctx, view, groupID, chunk); err != nil {
					c.mutex.Lock()
					defer c.mutex.Unlock()
					failed = append(failed, slices.Concat(chunks[index:]...)...)
					causes = errors.Join(causes, fmt.Errorf("group %d is unchecked: %w", groupID, err))
					break
				}
			}
			return nil
		})
	}
	_ = calls.Wait()
	return failed, causes
}

func buildSnapshotRef(view *feed.View, groupID uint32, timestamp uint64) *storepb.SnapshotRef {
	reference := &storepb.SnapshotRef{GroupId: groupID, Timestamp: timestamp, RouteVersion: view.Timestamp}
	reference.RequiredTerm, reference.RequiredIndex = view.Topology.GetGroup(groupID).GetRequired()
	return reference
}

// callReplicas calls each of storeIDs in parallel, with the request and the reply that getMessages gives for its index.
func (c *checker) callReplicas(ctx context.Context, view *feed.View, storeIDs []uint32, method transport.Method, getMessages func(int) (request, reply proto.Message)) error {
	var calls errgroup.Group
	for i, storeID := range storeIDs {
		request, reply := getMessages(i)
		calls.Go(func() error {
			if err := c.client.callStore(ctx, view, view.Topology.GetStore(storeID), method, request, reply); err != nil {
				return fmt.Errorf("store %d: %w", storeID, err)
			}
			return nil
		})
	}
	return calls.Wait()
}

// beginScans returns the stores that must scan source, the least busy first. The caller passes them to endScans.
func (c *checker) beginScans(ctx context.Context, view *feed.View, source *bulkpb.Source) ([]uint32, error) {
	storeIDs, layouts := slices.Clone(view.Topology.GetGroup(source.Snapshot.GroupId).StoreIds), map[uint32]*bulkpb.Digest{}
	err := c.callReplicas(ctx, view, storeIDs, bulkpb.MethodDigestLayout, func(i int) (proto.Message, proto.Message) {
		layouts[storeIDs[i]] = &bulkpb.Digest{}
		return source, layouts[storeIDs[i]]
	})
	if err != nil {
		return nil, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	slices.SortFunc(storeIDs, func(a, b uint32) int { return cmp.Compare(c.scanCounts[a], c.scanCounts[b]) })
	var scanning []uint32
	for _, storeID := range storeIDs {
		if !c.hasIntactFiles || !slices.ContainsFunc(scanning, func(other uint32) bool { return proto.Equal(layouts[other], layouts[storeID]) }) {
			scanning = append(scanning, storeID)
			c.scanCounts[storeID] += len(source.Spans)
		}
	}
	return scanning, nil
}

func (c *checker) endScans(storeIDs []uint32, source *bulkpb.Source) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, storeID := range storeIDs {
		c.scanCounts[storeID] -= len(source.Spans)
	}
}

// compareReplicas adds up the digests of the first replica, which also derives the entries of rows.
func (c *checker) compareReplicas(ctx context.Context, view *feed.View, groupID uint32, spans []*storepb.Span) error {
	indexID, source := encoding.GetIndexID(spans[0].Start), &bulkpb.Source{Snapshot: buildSnapshotRef(view, groupID, c.timestamp), Spans: spans}
	storeIDs, err := c.beginScans(ctx, view, source)
	if err != nil {
		return err
	}
	defer c.endScans(storeIDs, source)
	replies := make([]bulkpb.DigestReply, len(storeIDs))
	err = c.callReplicas(ctx, view, storeIDs, bulkpb.MethodDigest, func(i int) (proto.Message, proto.Message) {
		request := &bulkpb.DigestRequest{Source: source}
		table := c.tables[indexID]
		if table != nil {
			request.DroppedPositions = table.GetPrimaryIndex().Layout.ListDroppedFields()
		}
		if table != nil && i == 0 {
			request.Primary = bulkpb.EncodeLayout(table.GetPrimaryIndex().Layout)
			for _, index := range table.Indexes[1:] {
				request.Indexes = append(request.Indexes, bulkpb.EncodeLayout(index.Layout))
			}
		}
		return request, &replies[i]
	})
	if err != nil {
		return err
	}
	isEqual, descriptions := true, make([]string, len(replies))
	for i := range replies {
		stored := replies[i].Stored
		isEqual = isEqual && proto.Equal(stored, replies[0].Stored)
		descriptions[i] = fmt.Sprintf("store %d has %d keys with checksum %016x", storeIDs[i], stored.GetEntryCount(), stored.GetHashSum())
	}
	if !isEqual {
		c.addProblem("the replicas of group %d differ: %s", groupID, strings.Join(descriptions, ", "))
	}
	c.addDigests(indexID, &replies[0], len(spans))
	return nil
}

func (c *checker) addDigests(indexID uint32, reply *bulkpb.DigestReply, spanCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.stored[indexID].Add(reply.Stored)
	for i, digest := range reply.Derived {
		c.derived[c.tables[indexID].Indexes[1+i].ID].Add(digest)
	}
	c.report.KeyCount += reply.Stored.GetEntryCount()
	c.doneCount += spanCount
	c.progress.report("comparing ranges", c.doneCount, c.totalCount)
}
