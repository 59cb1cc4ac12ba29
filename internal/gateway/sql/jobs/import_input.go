package jobs

import (
	"context"
	"errors"
	"io"
	"slices"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/api/bulkpb"
	"ordex.invalid/ordex.git/internal/api/job"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/bulk"
)

// RowSource yields the checked rows of a sample or a part.
type RowSource interface {
	// ReadRow returns a table row that is valid until the next call, or io.EOF.
	ReadRow() ([]types.Datum, error)
	// GetLineNumber and AddContext refer to the last row.
	GetLineNumber() int64
	AddContext(err error) error
}

// ImportPart describes a part of an import's input.
type ImportPart struct {
	ShardIndex, PartIndex uint32
	FileName              string
	// LineOffset is the number of lines of the file before the part.
	LineOffset int64
	// IntegerPositions lists the visible integer columns. Their limits advance sequences.
	IntegerPositions []int
	// IsRepeatable is set unless the gateway generates some values, which would differ in a second attempt.
	IsRepeatable bool
}

// visitRows calls visit for every row of source.
func visitRows(source RowSource, visit func(row []types.Datum) error) error {
	for {
		row, err := source.ReadRow()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil {
			err = visit(row)
		}
		if err != nil {
			return err
		}
	}
}

// getShard returns a registered shard of a job that must be in state.
func (i *Import) getShard(ctx context.Context, state metapb.JobState, shardIndex uint32) (*bulkpb.Shard, error) {
	if i.Status.State != state {
		return nil, job.NewStateError(i.Status)
	}
	shard := &bulkpb.Shard{}
	return shard, i.job.ReadItem(ctx, job.ItemShard, uint64(shardIndex), shard)
}

// GetShardCount returns the number of clients.
func (i *Import) GetShardCount() int { return int(i.definition.ShardCount) }

// AddSample records rows that were drawn evenly from the shardRowCount rows of a shard.
func (i *Import) AddSample(ctx context.Context, shardIndex uint32, shardRowCount int64, source RowSource) (rowCount int64, err error) {
	if _, err := i.getShard(ctx, job.StateSampling, shardIndex); err != nil {
		return 0, err
	}
	if err := i.manager.pool.Reserve(ctx, bulk.SamplerMemoryBytes); err != nil {
		return 0, err
	}
	defer i.manager.pool.Release(bulk.SamplerMemoryBytes)
	var sampler bulk.Sampler
	entry := encoding.Entry{Computer: encoding.Computer{Interrupter: expr.NewInterrupter(ctx)}}
	err = visitRows(source, func(row []types.Datum) error {
		rowCount++
		for _, index := range i.Table.Indexes {
			// The part that has the row reports an error, with its line.
			for hasEntry, _ := entry.Encode(index.Layout, index.Name, row); hasEntry; hasEntry = entry.Advance() {
				sampler.Add(entry.Key, entry.Value)
			}
		}
		return nil
	})
	if err != nil {
		return 0, err
	}
	sample := sampler.Finish(float64(shardRowCount)/float64(max(rowCount, 1)), i.GetShardCount())
	_, err = i.job.Update(ctx, &metapb.UpdateJobRequest{
		ExpectedState: job.StateSampling, AddedItems: []*metapb.JobItem{job.NewItem(job.ItemSample, uint64(shardIndex), sample)},
	})
	return rowCount, err
}

// AddPart sends the entries of a part to the stores. A bad row ends the job.
func (i *Import) AddPart(ctx context.Context, input ImportPart, source RowSource) (rowCount int64, err error) {
	shard, err := i.getShard(ctx, job.StateLoading, input.ShardIndex)
	if err != nil {
		return 0, err
	}
	if input.PartIndex >= shard.PartCount {
		return 0, sqlerror.Newf(pgerrcode.InvalidParameterValue, "part %d is invalid: shard %d has %d parts", input.PartIndex, input.ShardIndex, shard.PartCount)
	}
	defer i.job.KeepAlive(ctx, importTimeout)()
	plan, err := i.job.GetPlan(ctx)
	if err != nil {
		return 0, err
	}
	number := getPartNumber(input.ShardIndex, input.PartIndex)
	part, rowCount, err := i.sendEntries(ctx, plan, input, source)
	if err == nil && slices.ContainsFunc(plan.RepeatedParts, func(first *bulkpb.RepeatedPart) bool { return first.Number == number && first.Digest != part.Digest }) {
		err = sqlerror.Newf(pgerrcode.SerializationFailure, "a store has lost rows of %s, which gave other rows when it was sent again", input.FileName)
	}
	if err != nil {
		return 0, i.job.FailUnlessTransient(ctx, err)
	}
	item := job.NewItem(job.ItemPart, number, part)
	item.RowCount = uint64(rowCount)
	_, err = i.job.Update(ctx, &metapb.UpdateJobRequest{ExpectedState: job.StateLoading, AddedItems: []*metapb.JobItem{item}})
	return rowCount, err
}

func (i *Import) sendEntries(ctx context.Context, plan *job.Plan, input ImportPart, source RowSource) (part *bulkpb.Part, rowCount int64, err error) {
	buffer, err := i.manager.buffers.acquire(ctx, i.manager.pool, plan.GetBatchBytes())
	if err != nil {
		return nil, 0, err
	}
	defer i.manager.buffers.release(buffer)
	sender := job.NewSender(ctx, i.manager.client.Node, plan, buffer.Buffer)
	defer sender.Close()
	if input.IsRepeatable {
		if err := sender.SetRepeatable(); err != nil {
			return nil, 0, err
		}
	}
	primary := i.Table.GetPrimaryIndex()
	entry := encoding.Entry{Computer: encoding.Computer{Interrupter: expr.NewInterrupter(ctx)}}
	limits := make([]struct {
		minimum, maximum int64
		hasValue         bool
	}, len(input.IntegerPositions))
	err = visitRows(source, func(row []types.Datum) error {
		rowCount++
		for _, index := range i.Table.Indexes {
			hasEntry, err := entry.Encode(index.Layout, index.Name, row)
			if err != nil {
				return source.AddContext(err)
			}
			if !hasEntry {
				continue
			}
			if index == primary {
				sender.AddToDigest(entry.Key, entry.Value)
			}
			// Other keys contain the primary key, whose own index reports their duplicates.
			var line uint32
			if entry.IsUnique {
				line = max(uint32(source.GetLineNumber()-input.LineOffset), 1)
			}
			for ; hasEntry; hasEntry = entry.Advance() {
				if err := sender.Add(entry.Key, entry.Value, line); err != nil {
					return err
				}
			}
		}
		for k, position := range input.IntegerPositions {
			if value, limit := row[position], &limits[k]; !value.IsNull() && limit.hasValue {
				limit.minimum, limit.maximum = min(limit.minimum, value.Int()), max(limit.maximum, value.Int())
			} else if !value.IsNull() {
				limit.minimum, limit.maximum, limit.hasValue = value.Int(), value.Int(), true
			}
		}
		return nil
	})
	if err != nil {
		return nil, 0, err
	}
	part, err = sender.Finish()
	if err != nil {
		return nil, 0, err
	}
	part.FileName, part.LineOffset = input.FileName, input.LineOffset
	part.ColumnMinimums, part.ColumnMaximums = map[uint32]int64{}, map[uint32]int64{}
	for k, position := range input.IntegerPositions {
		if limits[k].hasValue {
			part.ColumnMinimums[uint32(position)], part.ColumnMaximums[uint32(position)] = limits[k].minimum, limits[k].maximum
		}
	}
	return part, rowCount, nil
}
