package exec

import (
	"bytes"
	"slices"

	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/plan"
	"ordex.invalid/ordex.git/internal/gateway/spill"
)

// inlinePartitionsPerBudget is the ratio of the budget to the largest partition whose rows are in its value.
const inlinePartitionsPerBudget = 256

// partitioner runs an Aggregate whose groups are the partitions of a window. It sorts a run by the keys and the window's order,
// and emits a plan.Partition for each group.
type partitioner struct {
	query   *Query
	account *account
	step    *plan.Aggregate
	// groupKeys refer to slots, and orderKeys to fields.
	groupKeys, orderKeys []encoding.KeyColumn
	// fields receives the leading fields of a row, by fieldIndexes.
	fields       []types.Datum
	fieldIndexes []int
	// sorter is nil if the rows arrive in order. The value of a record has the length of its group's key, its packed
	// fields and its kept slots.
	sorter *spill.Sorter
	// rowCount is the number of input rows of the run.
	rowCount             int
	packedFields, record []byte
	// nextKey and nextValue are the first record of the next group, with only the group's part of the key.
	nextKey, nextValue []byte

	firstRow  rowBuffer
	partition plan.Partition
	store     *partitionStore
}

// partitionStore has the rows of large partitions until the query ends, since later steps may hold those for as long.
type partitionStore struct {
	spill.List
	// index is that in Query.partitionStores, unless the list is empty.
	index int
}

func (q *Query) buildPartitioner(s *stage, step *plan.Aggregate) *partitioner {
	p := &partitioner{
		query: q, account: q.newAccount(s, memoryForRows), step: step, firstRow: rowBuffer{slots: s.keptSlots},
		groupKeys: convertSortKeys(listAscendingKeys(step.Keys[step.PresortedCount:])), orderKeys: convertSortKeys(step.Calls[0].PartitionOrder),
		store: &partitionStore{List: spill.NewList(&q.file, q.newSmallSpillAccount(s))},
	}
	for _, key := range p.orderKeys {
		for len(p.fields) <= key.Column {
			p.fieldIndexes, p.fields = append(p.fieldIndexes, len(p.fields)), append(p.fields, types.Null)
		}
	}
	if len(p.groupKeys)+len(p.orderKeys) > 0 && !step.EmitsPrefixes {
		p.sorter = q.newSorter(s)
	}
	return p
}

func (p *partitioner) open(output demand) demand { return getGroupingDemand(p.step, output) }

func (p *partitioner) packFields() (err error) {
	q, argument := p.query, p.step.Calls[0].Function.Argument
	if constructor, isConstructor := argument.(*expr.ArrayConstructor); isConstructor {
		p.packedFields, err = constructor.AppendElements(p.packedFields[:0], q.context, q.row)
		return err
	}
	value, err := argument.Eval(q.context, q.row)
	p.packedFields = append(p.packedFields[:0], value.Bytes()...)
	return err
}

func (p *partitioner) add() (bool, error) {
	row := p.query.row
	p.rowCount++
	if err := p.packFields(); err != nil {
		return false, err
	}
	if p.sorter == nil {
		return false, p.appendRow(types.NewBytes(p.packedFields))
	}
	types.UnpackInto(p.fields, p.fieldIndexes, p.packedFields, 0)
	groupKey := appendSortKey(p.record[:0], p.groupKeys, row)
	key := appendSortKey(groupKey, p.orderKeys, p.fields)
	p.record = types.NewBytes(p.packedFields).AppendPacked(types.AppendPackedScalar(key, int64(len(groupKey))))
	p.record = appendPackedSlots(p.record, row, p.firstRow.slots)
	return false, p.sorter.Add(key, p.record[len(key):])
}

// appendRow adds a row to the partition. The kept slots of its first row are in the shared row.
func (p *partitioner) appendRow(fields types.Datum) error {
	q, partition := p.query, &p.partition
	if partition.StoredRowCount > 0 {
		partition.StoredRowCount++
		return p.store.Append(fields.Bytes())
	}
	byteCount := -len(partition.Rows)
	if p.firstRow.rowCount == 0 {
		byteCount += p.firstRow.appendRow(q.row)
	}
	partition.Rows = fields.AppendPacked(partition.Rows)
	if err := p.account.reserve(q.ctx, byteCount+len(partition.Rows)); err != nil || len(partition.Rows) <= q.budget.limitBytes/inlinePartitionsPerBudget {
		return err
	}
	return p.storePartition()
}

func (p *partitioner) storePartition() error {
	q, partition := p.query, &p.partition
	if q.budget.isSpeculative {
		return q.budget.refuseSpeculation()
	}
	if p.store.GetLength() == 0 {
		p.store.index, q.partitionStores = len(q.partitionStores), append(q.partitionStores, p.store)
	}
	partition.StoreIndex, partition.FirstStoredRow = p.store.index, p.store.GetLength()
	for fields := range types.NewBytes(partition.Rows).Elements() {
		partition.StoredRowCount++
		if err := p.store.Append(fields.Bytes()); err != nil {
			return err
		}
	}
	p.account.release(len(partition.Rows))
	partition.Rows = resetSlice(partition.Rows)
	return nil
}

// finish returns an upper bound, since the groups of a sorted run are counted only as they are read.
func (p *partitioner) finish(bool) (int, error) {
	if p.sorter == nil || p.rowCount == 0 {
		return min(p.rowCount, 1), nil
	}
	return p.rowCount, p.readRecord()
}

func (p *partitioner) readRecord() error {
	key, value, hasRecord, err := p.sorter.Next()
	p.nextValue = nil
	if hasRecord {
		keyLength, offset := types.ReadPacked(value, 0)
		p.nextKey, p.nextValue = key[:keyLength.Int()], value[offset:]
	}
	return err
}

// readPartition moves the next group of the sorter into the partition.
func (p *partitioner) readPartition() (err error) {
	p.clearPartition()
	p.record = append(p.record[:0], p.nextKey...)
	for err == nil && p.nextValue != nil && bytes.Equal(p.nextKey, p.record) {
		fields, offset := types.ReadPacked(p.nextValue, 0)
		if p.firstRow.rowCount == 0 {
			types.UnpackInto(p.query.row, p.firstRow.slots, p.nextValue, offset)
		}
		if err = p.appendRow(fields); err == nil {
			err = p.readRecord()
		}
	}
	return err
}

func (p *partitioner) emit(int) error {
	if p.sorter != nil {
		if p.nextValue == nil {
			return errNoMoreRows
		}
		if err := p.readPartition(); err != nil {
			return err
		}
	}
	p.emitPrefix(plan.Prefix{})
	return nil
}

// emitPrefix puts the partition so far in the shared row.
func (p *partitioner) emitPrefix(prefix plan.Prefix) {
	p.firstRow.restoreRow(0, p.query.row)
	p.partition.Prefix = prefix
	p.record = p.partition.AppendTo(p.record[:0])
	p.query.row[p.step.Calls[0].Slot] = types.NewBytes(p.record)
}

func (p *partitioner) clearPartition() {
	p.firstRow.close()
	p.partition = plan.Partition{Rows: p.partition.Rows[:0]}
	p.account.releaseAll()
}

func (p *partitioner) reset() {
	p.clearPartition()
	p.rowCount, p.nextKey, p.nextValue = 0, nil, nil
	if p.sorter != nil {
		p.sorter.Close()
	}
}

func (p *partitioner) close() {
	clear(p.fields)
	p.packedFields, p.record, p.partition.Rows = resetSlice(p.packedFields), resetSlice(p.record), resetSlice(p.partition.Rows)
}

// partitionReader implements plan.PartitionReader.
type partitionReader struct {
	account spillAccount
	store   *partitionStore
	cursor  spill.ListCursor
	rows    []byte
}

func (r *partitionReader) ReadBlock(partition *plan.Partition, rowIndex int) (firstRowIndex int, rows []byte, err error) {
	if store := r.account.query.partitionStores[partition.StoreIndex]; store != r.store {
		r.cursor.Close()
		r.store, r.cursor = store, store.NewCursor(r.account)
	}
	if err := r.account.query.checkCanceled(); err != nil {
		return 0, nil, err
	}
	first := partition.FirstStoredRow
	start, end, err := r.store.FindBlock(first + rowIndex)
	start, r.rows = max(start, first), r.rows[:0]
	for index := start; index < min(end, first+partition.StoredRowCount) && err == nil; index++ {
		var fields []byte
		fields, err = r.cursor.Read(index)
		r.rows = types.NewBytes(fields).AppendPacked(r.rows)
	}
	return start - first, slices.Clone(r.rows), err
}

func (r *partitionReader) close() {
	r.cursor.Close()
	r.store, r.rows = nil, nil
}
