package bulk

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"sync"

	"ordex.invalid/ordex.git/internal/api/bulkpb"
	"ordex.invalid/ordex.git/internal/api/job"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/storepb"
)

// Export has the stores write the indexes to location, as of the manifest's pinned timestamp, and adds their
// ranges and extents to manifest. previous is the location's latest backup, or nil.
func (j Job) Export(ctx context.Context, location string, indexIDs []uint32, manifest, previous *bulkpb.Manifest) (writtenBytes uint64, err error) {
	view := j.cluster.Mirror.GetLatestView()
	var spans []*storepb.Span
	for _, indexID := range indexIDs {
		span := GetIndexSpan(indexID)
		spans = append(spans, span)
		for current := range view.Ranges.Clip(span.Start, span.End) {
			manifest.RangeStarts = append(manifest.RangeStarts, current.Start)
		}
	}
	manifest.ClusterId, manifest.StoreAddresses = uint64(j.cluster.Node.ClusterID()), map[uint32]string{}
	var mutex sync.Mutex
	exports := scan{Client: j.Client, timestamp: manifest.Timestamp, preferredAddresses: previous.GetStoreAddresses()}
	progress := &metapb.UpdateJobRequest{}
	for _, tasks := range exports.listTasks(view, spans, nil) {
		progress.StepCount += uint64(len(tasks))
	}
	if _, err := j.Update(ctx, progress); err != nil {
		return 0, err
	}
	exports.runTask = func(ctx context.Context, address string, source *bulkpb.Source) error {
		reply := &bulkpb.ExportReply{}
		err := j.callOnce(ctx, address, bulkpb.MethodExport, &bulkpb.ExportRequest{Source: source, Location: location}, reply)
		if err == nil {
			_, err = j.Update(ctx, &metapb.UpdateJobRequest{AddedItems: []*metapb.JobItem{{Kind: job.ItemStep, Number: rand.Uint64(), ByteCount: reply.WrittenBytes}}})
		}
		if err != nil {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		manifest.Extents = append(manifest.Extents, reply.Extents...)
		manifest.StoreAddresses[source.Snapshot.GroupId] = address
		writtenBytes += reply.WrittenBytes
		return nil
	}
	err = exports.run(ctx, spans)
	slices.SortFunc(manifest.Extents, func(a, b *bulkpb.BackupExtent) int { return bytes.Compare(a.Start, b.Start) })
	return writtenBytes, err
}
