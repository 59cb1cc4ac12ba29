package jobs

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math"
	"time"

	"github.com/jackc/pgerrcode"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/bulkpb"
	"ordex.invalid/ordex.git/internal/api/job"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/gateway/bulk"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/ddl"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner"
)

const (
	// importTimeout is how long an interrupted import can be resumed.
	importTimeout = time.Hour
	// MaxImportShardCount and MaxImportPartCount limit the clients of an import, and the parts of each.
	MaxImportShardCount = 4096
	MaxImportPartCount  = 1 << 16
	// precheckRangeCount is the number of ranges in which a starting import looks for rows. Publishing checks all.
	precheckRangeCount = 64
)

// Import is a job that fills an empty table. It builds new indexes, which then replace the table's, as in TRUNCATE.
//
// Its input comes from a fixed number of shards, one per client. Each shard sends a sample of its rows
// and, once all samples have given the plan, its parts.
type Import struct {
	manager *Manager
	job     bulk.Job
	// Status is the job's record when the Import was opened.
	Status     *metapb.Job
	definition *bulkpb.ImportDefinition
	// original is the table as the job found it. Table has the job's index IDs.
	original, Table *catalog.Table
}

// JoinImport registers a shard with the open import of table, which it begins if there is none, and returns the job's ID.
func (m *Manager) JoinImport(ctx context.Context, reader *kv.Reader, table *catalog.Table, shardIndex, shardCount uint32, shard *bulkpb.Shard,
	readSetting SettingReader) (uint64, error) {
	if shardIndex >= shardCount || shardCount > MaxImportShardCount || shard.PartCount > MaxImportPartCount {
		return 0, sqlerror.Newf(pgerrcode.InvalidParameterValue, "shard %d/%d with %d parts is invalid: an import has at most %d shards of %d parts",
			shardIndex, shardCount, shard.PartCount, MaxImportShardCount, MaxImportPartCount)
	}
	var precheckEnd []byte
	if starts := m.client.ListRangeStarts(table.GetPrimaryIndex().ID); len(starts) > precheckRangeCount {
		precheckEnd = starts[precheckRangeCount]
	}
	if hasRows, err := m.schemas.HasRowsBefore(ctx, reader, table, precheckEnd); hasRows || err != nil {
		return 0, cmp.Or(err, newNotEmptyError(table))
	}
	descriptor, err := encodeImportDescriptor(table)
	if err != nil {
		return 0, err
	}
	indexIDs, err := m.schemas.ReserveIDs(ctx, len(table.Indexes))
	if err != nil {
		return 0, err
	}
	definition := &bulkpb.ImportDefinition{TableId: table.ID, TableDescriptor: descriptor, ShardCount: shardCount}
	definition.Settings = getImportSettings(table, readSetting)
	joined, err := m.jobs.BeginJob(ctx, &metapb.Job{
		Kind: metapb.JobKind_JOB_KIND_IMPORT, Key: getImportKey(table.ID), Description: table.Name, State: job.StateSampling,
		IndexIds: indexIDs, TimeoutSeconds: uint32(importTimeout.Seconds()),
	}, job.NewItem(job.ItemDefinition, 0, definition))
	if err != nil {
		return 0, err
	}
	stored := &bulkpb.ImportDefinition{}
	if err := joined.ReadItem(ctx, job.ItemDefinition, 0, stored); err != nil {
		return 0, err
	}
	// A job from before the upgrade has no settings.
	definition.Settings = stored.Settings
	if hasImportDescriptor(table, stored.TableDescriptor) {
		definition.TableDescriptor = stored.TableDescriptor
	}
	if err := cmp.Or(checkSameImport(joined.ID, stored, definition), checkImportSettings(joined.ID, stored, readSetting)); err != nil {
		return 0, err
	}
	if err := m.failImportOfChangedTable(ctx, joined, table, descriptor); err != nil {
		return 0, err
	}
	_, err = joined.Update(ctx, &metapb.UpdateJobRequest{AddedItems: []*metapb.JobItem{job.NewItem(job.ItemShard, uint64(shardIndex), shard)}})
	if err != nil {
		return 0, err
	}
	storedShard := &bulkpb.Shard{}
	if err := joined.ReadItem(ctx, job.ItemShard, uint64(shardIndex), storedShard); err != nil {
		return 0, err
	}
	return joined.ID, checkSameImport(joined.ID, storedShard, shard)
}

// failImportOfChangedTable ends a job whose table has changed since the snapshot at which descriptor was encoded.
// The change may be the publication of the import that the client meant to resume. After 40001 it joins again.
func (m *Manager) failImportOfChangedTable(ctx context.Context, joined bulk.Job, table *catalog.Table, descriptor []byte) error {
	return m.schemas.WithSnapshot(ctx, func(reader *kv.Reader) error {
		schema, err := m.schemas.LoadCatalog(reader.Snapshot())
		if err != nil {
			return err
		}
		if _, isUnchanged := findImportTable(schema, table, descriptor); isUnchanged {
			return nil
		}
		return joined.Fail(ctx, ddl.NewConcurrentChangeError(table))
	})
}

// findImportTable returns table as it is in schema, and whether it still has the import's descriptor.
func findImportTable(schema *catalog.Catalog, table *catalog.Table, descriptor []byte) (current *catalog.Table, isUnchanged bool) {
	current, found := schema.GetTable(table.GetKey())
	if !found || current.ID != table.ID {
		return nil, false
	}
	return current, hasImportDescriptor(current, descriptor)
}

// hasImportDescriptor ignores how far the sequences of table are, which setval and the import of another table can change.
func hasImportDescriptor(table *catalog.Table, descriptor []byte) bool {
	original, err := decodeImportDescriptor(table.ID, descriptor)
	if err != nil || len(original.Columns) != len(table.Columns) {
		return false
	}
	table = table.Clone()
	clearGrantsAndComments(table)
	for position, column := range original.Columns {
		if column.HasVisibleSequence() {
			moved := &table.Columns[position].Sequence
			moved.CounterID, moved.Origin = column.Sequence.CounterID, column.Sequence.Origin
			moved.First, moved.SkipsFirst = column.Sequence.First, column.Sequence.SkipsFirst
		}
	}
	// An import can outlast an upgrade.
	original.HasTextFormat = table.HasTextFormat
	expected, expectedError := original.EncodeDescriptor()
	encoded, err := encodeImportDescriptor(table)
	return err == nil && expectedError == nil && bytes.Equal(encoded, expected)
}

func decodeImportDescriptor(tableID uint32, descriptor []byte) (*catalog.Table, error) {
	table, err := catalog.DecodeDescriptor(tableID, 0, descriptor)
	if err == nil {
		planner.MigrateTable(table)
	}
	return table, err
}

func getImportKey(tableID uint32) string { return fmt.Sprintf("import/%d", tableID) }

// encodeImportDescriptor returns the properties of table that must not change during an import.
func encodeImportDescriptor(table *catalog.Table) ([]byte, error) {
	for _, index := range table.Indexes {
		if index.State == catalog.IndexBuilding {
			return nil, sqlerror.Newf(pgerrcode.ObjectInUse, `cannot import into table "%s" while an index is being created on it`, table.Name)
		}
	}
	table = table.Clone()
	table.Statistics = nil
	clearGrantsAndComments(table)
	return table.EncodeDescriptor()
}

func clearGrantsAndComments(table *catalog.Table) {
	table.Grants, table.Comment = nil, ""
	for position := range table.Columns {
		column := &table.Columns[position]
		column.Comment = ""
		column.SequenceObject.Properties = catalog.Properties{}
		if column.HasVisibleSequence() {
			// A GRANT or COMMENT on the sequence stores its default ID and name explicitly.
			column.SequenceObject.ID, column.SequenceObject.Name = column.GetSequenceID(), table.GetSequenceName(position)
		}
	}
	for _, index := range table.Indexes {
		index.SetComments("", "")
	}
	for position := range table.Checks {
		table.Checks[position].Comment = ""
	}
	for position := range table.ForeignKeys {
		table.ForeignKeys[position].Comment = ""
	}
}

func checkSameImport(jobID uint64, stored, expected proto.Message) error {
	if proto.Equal(stored, expected) {
		return nil
	}
	return sqlerror.Newf(pgerrcode.ObjectInUse, "job %d is importing into the table, with other input, shards or table definition", jobID).
		WithHint("Repeat its command to resume it, or run ordex import --cancel.")
}

// CancelImport ends the open import of table, and returns its job ID, or 0 if there is none.
func (m *Manager) CancelImport(ctx context.Context, table *catalog.Table) (uint64, error) {
	jobs, err := m.jobs.ListJobs(ctx)
	for _, open := range jobs {
		if open.IsOpen() && open.Key == getImportKey(table.ID) {
			return open.Id, m.jobs.GetJob(open.Id).Cancel(ctx)
		}
	}
	return 0, err
}

// OpenImport returns the import with a job ID. If it has succeeded, only Status is set.
func (m *Manager) OpenImport(ctx context.Context, jobID uint64) (*Import, error) {
	i := &Import{manager: m, job: m.jobs.GetJob(jobID), definition: &bulkpb.ImportDefinition{}}
	reply, err := i.job.GetItems(ctx, job.ItemDefinition, 0, 0)
	if err != nil {
		return nil, err
	}
	i.Status = reply.Job
	i.job.Round = reply.Job.Round
	if i.Status.Kind != metapb.JobKind_JOB_KIND_IMPORT {
		return nil, sqlerror.Newf(pgerrcode.WrongObjectType, "job %d is not an import", jobID)
	}
	if !i.Status.IsOpen() {
		return i, nil
	}
	if err := proto.Unmarshal(reply.Items[0].Value, i.definition); err != nil {
		return nil, err
	}
	i.original, err = decodeImportDescriptor(i.definition.TableId, i.definition.TableDescriptor)
	if err != nil {
		return nil, err
	}
	i.Table = replaceIndexIDs(i.original, i.Status.IndexIds)
	return i, nil
}

func replaceIndexIDs(table *catalog.Table, indexIDs []uint32) *catalog.Table {
	table = table.Clone()
	for position, index := range table.Indexes {
		index.ID = indexIDs[position]
	}
	table.BuildLayouts()
	return table
}

// getPartNumber returns the item number of a part.
func getPartNumber(shardIndex, partIndex uint32) uint64 {
	return uint64(shardIndex)<<32 | uint64(partIndex)
}

// NeedsSample reports whether the job waits for the sample of a shard.
func (i *Import) NeedsSample(ctx context.Context, shardIndex uint32) (bool, error) {
	if i.Status.State != job.StateSampling {
		return false, nil
	}
	count, err := i.job.CountItems(ctx, job.ItemSample, uint64(shardIndex), uint64(shardIndex))
	return count == 0, err
}

// ListNeededParts returns the indexes of the parts of a shard that the job waits for.
func (i *Import) ListNeededParts(ctx context.Context, shardIndex uint32) (partIndexes []uint32, err error) {
	if i.Status.State != job.StateLoading {
		return nil, nil
	}
	shards, err := i.job.GetItems(ctx, job.ItemShard, uint64(shardIndex), uint64(shardIndex))
	if err != nil || len(shards.Items) == 0 {
		return nil, err
	}
	shard := &bulkpb.Shard{}
	if err := proto.Unmarshal(shards.Items[0].Value, shard); err != nil {
		return nil, err
	}
	parts, err := i.job.GetItems(ctx, job.ItemPart, getPartNumber(shardIndex, 0), getPartNumber(shardIndex, math.MaxUint32))
	if err != nil || parts.Job.State != job.StateLoading {
		return nil, err
	}
	for partIndex := range shard.PartCount {
		if len(parts.Items) > 0 && parts.Items[0].Number == getPartNumber(shardIndex, partIndex) {
			parts.Items = parts.Items[1:]
		} else {
			partIndexes = append(partIndexes, partIndex)
		}
	}
	return partIndexes, nil
}

// Claim returns each part that the job needs to one caller, as its index times the shard count plus its shard's index,
// and then numbers beyond all parts. Clients that can send any part use it to divide them.
func (i *Import) Claim(ctx context.Context) (uint64, error) {
	reply, err := i.job.Update(ctx, &metapb.UpdateJobRequest{ExpectedState: job.StateLoading, AddedClaimCount: 1})
	if err != nil {
		return 0, err
	}
	if !reply.Applied {
		return 0, job.NewStateError(reply.Job)
	}
	claimIndex := reply.Job.ClaimCount - 1
	if i.job.Round == 0 {
		return claimIndex, nil
	}
	plan, err := i.job.GetPlan(ctx)
	if err != nil || claimIndex >= uint64(len(plan.RepeatedParts)) {
		return MaxImportPartCount * MaxImportShardCount, err
	}
	number := plan.RepeatedParts[claimIndex].Number
	return uint64(uint32(number))*uint64(i.definition.ShardCount) + number>>32, nil
}
