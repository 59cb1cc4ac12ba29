package state

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/data/encoding"
)

// maxEndedJobCount is the number of ended jobs that operators and waiting clients can still look up.
const maxEndedJobCount = 64

// jobRecord is a job with its items. Items are never modified, so replies and checkpoints share them.
type jobRecord struct {
	*metapb.Job
	items map[metapb.JobItemKind]map[uint64]*metapb.JobItem
}

func newJobRecord(job *metapb.Job) *jobRecord {
	return &jobRecord{Job: job, items: map[metapb.JobItemKind]map[uint64]*metapb.JobItem{}}
}

func (j *jobRecord) hasExpectedState(request *metapb.UpdateJobRequest) bool {
	return request.ExpectedState == metapb.JobState_JOB_STATE_UNSPECIFIED || request.ExpectedState == j.State && request.ExpectedRound == j.Round
}

func (j *jobRecord) hasExpectedParts(request *metapb.UpdateJobRequest) bool {
	allParts := &metapb.GetJobRequest{ItemKind: metapb.JobItemKind_JOB_ITEM_KIND_PART, LastNumber: math.MaxUint64}
	return request.ExpectedPartsDigest == 0 || request.ExpectedPartsDigest == metapb.DigestItems(j.listItems(allParts))
}

// insertItem reports whether item is new.
func (j *jobRecord) insertItem(item *metapb.JobItem) bool {
	if j.items[item.Kind] == nil {
		j.items[item.Kind] = map[uint64]*metapb.JobItem{}
	}
	if j.items[item.Kind][item.Number] != nil {
		return false
	}
	j.items[item.Kind][item.Number] = item
	return true
}

func (j *jobRecord) addItems(items []*metapb.JobItem) {
	for _, item := range items {
		if j.insertItem(item) {
			j.RowCount += item.RowCount
			j.ByteCount += item.ByteCount
		}
	}
	j.FinishedStepCount = uint64(len(j.items[metapb.JobItemKind_JOB_ITEM_KIND_STEP]))
}

func (j *jobRecord) removeItems(items []*metapb.JobItem) {
	for _, item := range items {
		if stored := j.items[item.Kind][item.Number]; stored != nil && bytes.Equal(stored.Value, item.Value) {
			delete(j.items[item.Kind], item.Number)
			j.RowCount -= stored.RowCount
			j.ByteCount -= stored.ByteCount
		}
	}
}

func (j *jobRecord) listItems(request *metapb.GetJobRequest) (items []*metapb.JobItem) {
	candidates := j.items[request.ItemKind]
	if request.FirstNumber == request.LastNumber {
		if item := candidates[request.FirstNumber]; item != nil {
			items = append(items, item)
		}
		return items
	}
	for number, item := range candidates {
		if number >= request.FirstNumber && number <= request.LastNumber {
			items = append(items, item)
		}
	}
	sortJobItems(items)
	return items
}

func sortJobItems(items []*metapb.JobItem) {
	slices.SortFunc(items, func(a, b *metapb.JobItem) int {
		return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Number, b.Number))
	})
}

// jobTable holds jobs in the order of their IDs. The latest is never removed, so no ID is reused.
type jobTable []*jobRecord

func (t jobTable) find(isMatch func(*jobRecord) bool) *jobRecord {
	if index := slices.IndexFunc(t, isMatch); index >= 0 {
		return t[index]
	}
	return nil
}

func (t jobTable) findByID(id uint64) *jobRecord {
	return t.find(func(job *jobRecord) bool { return job.Id == id })
}

// ownsIndex reports whether an open job is building the index.
func (t jobTable) ownsIndex(indexID uint32) bool {
	return t.find(func(job *jobRecord) bool { return job.IsOpen() && slices.Contains(job.IndexIds, indexID) }) != nil
}

func (t jobTable) ownsKey(key []byte) bool {
	return len(key) >= encoding.IndexIDLength && t.ownsIndex(encoding.GetIndexID(key))
}

// withoutOldJobs removes all but the jobs that ended last, or after gcWatermark.
func (t jobTable) withoutOldJobs(gcWatermark uint64) jobTable {
	var endTimestamps []uint64
	for _, job := range t {
		if !job.IsOpen() {
			endTimestamps = append(endTimestamps, job.EndTimestamp)
		}
	}
	if len(endTimestamps) <= maxEndedJobCount {
		return t
	}
	slices.Sort(endTimestamps)
	limit := min(endTimestamps[len(endTimestamps)-maxEndedJobCount], gcWatermark)
	return slices.DeleteFunc(t, func(job *jobRecord) bool { return !job.IsOpen() && job.EndTimestamp < limit })
}

// withoutOldestEndedJob removes a job that a retained history keeps above the GC watermark, unless too few have ended.
// The next job of its kind takes over its indexes, which thus stay unpublished at least as long.
func (t jobTable) withoutOldestEndedJob() jobTable {
	ended := slices.DeleteFunc(slices.Clone(t), func(job *jobRecord) bool { return job.IsOpen() })
	if len(ended) <= maxEndedJobCount {
		return t
	}
	slices.SortFunc(ended, func(a, b *jobRecord) int { return cmp.Compare(a.EndTimestamp, b.EndTimestamp) })
	for index, oldest := range ended {
		if next := ended[index+1:].find(func(job *jobRecord) bool { return job.Kind == oldest.Kind }); next != nil {
			next.IndexIds = append(oldest.IndexIds, next.IndexIds...)
			return slices.DeleteFunc(t, func(job *jobRecord) bool { return job == oldest })
		}
	}
	return t
}

func (t jobTable) encode() (records []*metapb.JobRecord) {
	for _, job := range t {
		record := &metapb.JobRecord{Job: proto.CloneOf(job.Job)}
		for _, items := range job.items {
			record.Items = slices.AppendSeq(record.Items, maps.Values(items))
		}
		sortJobItems(record.Items)
		records = append(records, record)
	}
	return records
}

func decodeJobTable(records []*metapb.JobRecord) (table jobTable) {
	for _, record := range records {
		job := newJobRecord(record.Job)
		for _, item := range record.Items {
			job.insertItem(item)
		}
		table = append(table, job)
	}
	return table
}
