package workload

import (
	"encoding/binary"
	"fmt"
	"slices"

	"ordex.invalid/ordex.git/internal/gateway/sql/copyformat"
	"ordex.invalid/ordex.git/internal/tools/workload/shop"
)

// tableSource generates a table from the values 1 to keyCount of its first column.
type tableSource struct {
	name, keyColumn string
	columns         []uint32
	keyCount        int64
	rowsPerKey      int64 // on average
	// appendValues appends the columns of all rows with a key.
	appendValues func(values []argument, key int64) []argument
}

// batch is the rows of one COPY: those with keys in [firstKey, endKey).
type batch struct {
	source           *tableSource
	firstKey, endKey int64
}

func listTableSources(s *shop.Shop) []*tableSource {
	return []*tableSource{
		{"customers", "id", customerColumns, s.CustomerCount, 1, func(values []argument, id int64) []argument {
			return append(values, argument{number: id}, argument{text: string(s.AppendCustomerName(nil, id))},
				argument{text: string(s.AppendCustomerEmail(nil, id))})
		}},
		{"products", "id", productColumns, s.ProductCount, 1, func(values []argument, id int64) []argument {
			return append(values, argument{number: id}, argument{text: string(s.AppendProductName(nil, id))},
				argument{text: s.GetProductCategory(id)}, argument{number: s.GetProductPrice(id)})
		}},
		{"orders", "id", orderColumns, s.OrderCount, 1, func(values []argument, id int64) []argument {
			order := s.GetOrder(id)
			return appendOrderValues(values, &order)
		}},
		{"line_items", "order_id", lineItemColumns, s.OrderCount, meanLineCount, func(values []argument, id int64) []argument {
			return appendLineItemValues(values, s, id)
		}},
	}
}

// listBatches returns a shard's batches of about batchSize rows, in key order.
func listBatches(sources []*tableSource, batchSize int64, shard Shard) []batch {
	var batches []batch
	var number int64
	for _, source := range sources {
		keysPerBatch := max(1, batchSize/source.rowsPerKey)
		for key := int64(1); key <= source.keyCount; key += keysPerBatch {
			number++
			if shard.contains(number) {
				batches = append(batches, batch{source: source, firstKey: key, endKey: min(key+keysPerBatch, source.keyCount+1)})
			}
		}
	}
	return batches
}

func (b batch) estimateRowCount() int64 { return (b.endKey - b.firstKey) * b.source.rowsPerKey }

// formatProbe returns a query that has a row exactly if the batch is committed.
func (b batch) formatProbe() string {
	return fmt.Sprintf("SELECT %[1]s FROM %[2]s WHERE %[1]s = %[3]d", b.source.keyColumn, b.source.name, b.firstKey)
}

// divide returns count batches of nearly equal size.
func (b batch) divide(count int64) []batch {
	batches, keyCount := make([]batch, count), b.endKey-b.firstKey
	for i := range count {
		batches[i] = batch{b.source, b.firstKey + keyCount*i/count, b.firstKey + keyCount*(i+1)/count}
	}
	return batches
}

// appendCopyData appends the batch in COPY's binary format.
func (b batch) appendCopyData(buffer []byte) (data []byte, rowCount int64) {
	buffer, rowCount = b.appendRows(append(buffer, copyformat.BinaryHeader...))
	return append(buffer, 0xff, 0xff), rowCount
}

func (b batch) appendRows(buffer []byte) (data []byte, rowCount int64) {
	var values []argument
	for key := b.firstKey; key < b.endKey; key++ {
		values = b.source.appendValues(values[:0], key)
		for rowValues := range slices.Chunk(values, len(b.source.columns)) {
			buffer = binary.BigEndian.AppendUint16(buffer, uint16(len(rowValues)))
			for column, value := range rowValues {
				lengthOffset := len(buffer)
				buffer = appendBinaryValue(append(buffer, 0, 0, 0, 0), b.source.columns[column], value)
				binary.BigEndian.PutUint32(buffer[lengthOffset:], uint32(len(buffer)-lengthOffset-4))
			}
			rowCount++
		}
	}
	return buffer, rowCount
}
