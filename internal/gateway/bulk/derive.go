package bulk

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"ordex.invalid/ordex.git/internal/api/bulkpb"
	"ordex.invalid/ordex.git/internal/api/job"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/storepb"
)

const (
	// The sample of a new index has about targetSampleKeyCount keys, within these limits for each range of the table.
	targetSampleKeyCount  = 1 << 16
	minSampleKeysPerRange = 8
	maxSampleKeysPerRange = 4096
)

// CountEntries returns the number of entries of an index at a pinned timestamp or, with a derivation, of those
// that derive from them. The stores do the counting.
func (c *Client) CountEntries(ctx context.Context, indexID uint32, timestamp uint64, derivation *bulkpb.Derivation) (uint64, error) {
	entryCount, _, err := c.sampleIndex(ctx, indexID, timestamp, derivation)
	return entryCount, err
}

// HasEntries reports whether an index has an entry at a pinned timestamp. It is fast if there is none, even in many ranges.
func (c *Client) HasEntries(ctx context.Context, indexID uint32, timestamp uint64) (bool, error) {
	const rangesPerTask = 1024
	var hasEntries atomic.Bool
	err := scan{Client: c, timestamp: timestamp, rangesPerTask: rangesPerTask, runTask: func(ctx context.Context, address string, source *bulkpb.Source) error {
		reply := &bulkpb.SampleReply{}
		err := c.callOnce(ctx, address, bulkpb.MethodSample, &bulkpb.SampleRequest{Source: source}, reply)
		hasEntries.CompareAndSwap(false, reply.EntryCount > 0)
		return err
	}}.run(ctx, []*storepb.Span{GetIndexSpan(indexID)})
	return hasEntries.Load(), err
}

// countRanges returns 1 for an index that was dropped.
func (c *Client) countRanges(indexID uint32) int {
	if ranges := c.cluster.Mirror.GetLatestView().Ranges.GetIndex(indexID); ranges != nil {
		return ranges.Len()
	}
	return 1
}

func (c *Client) sampleIndex(ctx context.Context, indexID uint32, timestamp uint64, derivation *bulkpb.Derivation) (entryCount uint64, samples []*bulkpb.Sample, err error) {
	keysPerRange := min(max(targetSampleKeyCount/c.countRanges(indexID), minSampleKeysPerRange), maxSampleKeysPerRange)
	var mutex sync.Mutex
	err = scan{Client: c, timestamp: timestamp, runTask: func(ctx context.Context, address string, source *bulkpb.Source) error {
		request := &bulkpb.SampleRequest{Source: source, Derivation: derivation, MaxKeyCount: uint32(keysPerRange * len(source.Spans))}
		reply := &bulkpb.SampleReply{}
		if err := c.callOnce(ctx, address, bulkpb.MethodSample, request, reply); err != nil {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		entryCount += reply.EntryCount
		samples = append(samples, reply.Sample)
		return nil
	}}.run(ctx, []*storepb.Span{GetIndexSpan(indexID)})
	return entryCount, samples, err
}

// PlanIndex is Plan for an index whose entries derive from the rows of a table.
func (j Job) PlanIndex(ctx context.Context, derivation *bulkpb.Derivation, requiredSplitKeys [][]byte) (err error) {
	var samples []*bulkpb.Sample
	// The index of a table with one range needs no more.
	if j.countRanges(derivation.Primary.IndexId) > 1 {
		_, samples, err = j.sampleIndex(ctx, derivation.Primary.IndexId, 0, derivation)
	}
	if err != nil {
		return err
	}
	return j.Plan(ctx, []uint32{derivation.Index.IndexId}, samples, requiredSplitKeys)
}

// LoadIndex has the stores of a table send the entries of an index, and seals the job. Each task reads its
// rows at a snapshot of its own, which is right if writers already maintain the index.
func (j Job) LoadIndex(ctx context.Context, derivation *bulkpb.Derivation) error {
	var mutex sync.Mutex
	var parts []*bulkpb.Part
	spansByUpload := map[uint64][]*storepb.Span{}
	tableScan := scan{Client: j.Client, runTask: func(ctx context.Context, address string, source *bulkpb.Source) error {
		part := &bulkpb.Part{}
		err := j.callOnce(ctx, address, bulkpb.MethodDerive, &bulkpb.DeriveRequest{Source: source, Derivation: derivation, JobId: j.ID}, part)
		if err == nil {
			// The item only shows the progress.
			_, err = j.Update(ctx, &metapb.UpdateJobRequest{AddedItems: []*metapb.JobItem{{Kind: job.ItemPart, Number: part.UploadId, RowCount: part.EntryCount}}})
		}
		if err != nil {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		parts = append(parts, part)
		spansByUpload[part.UploadId] = source.Spans
		return nil
	}}
	for spans := []*storepb.Span{GetIndexSpan(derivation.Primary.IndexId)}; ; {
		if err := tableScan.run(ctx, spans); err != nil {
			return err
		}
		lostIndexes, err := j.Seal(ctx, parts, nil)
		if len(lostIndexes) == 0 {
			return err
		}
		spans = nil
		for _, index := range slices.Backward(lostIndexes) {
			spans = append(spans, spansByUpload[parts[index].UploadId]...)
			parts = slices.Delete(parts, index, index+1)
		}
	}
}
