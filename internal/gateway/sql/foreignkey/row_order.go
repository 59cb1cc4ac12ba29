package foreignkey

import (
	"cmp"
	"slices"
	"sort"

	"ordex.invalid/ordex.git/internal/data/types"
)

// causeBytes is the memory that a changed row needs until it has its number.
const causeBytes = 16

// cause identifies the action of one row under one constraint, in PostgreSQL's order.
type cause struct{ rowNumber, referenceIndex int }

func compareCauses(a, b cause) int {
	return cmp.Or(cmp.Compare(a.rowNumber, b.rowNumber), cmp.Compare(a.referenceIndex, b.referenceIndex))
}

func (b *batch) getCause(keyIndex int) cause { return cause{b.rowNumbers[keyIndex], b.referenceIndex} }

// causeFinder attributes the rows that action changes. action is one of parts.
type causeFinder struct {
	parts  []*batch
	action *batch
	// keyOrders has the indexes of a part's keys, sorted by value.
	keyOrders map[*batch][]int
}

// findCause returns the action that changes row. Of several that would delete it, that is the first.
func (f *causeFinder) findCause(row []types.Datum, environment *types.Environment) cause {
	first := f.action.getCause(len(f.action.rowNumbers) - 1)
	for _, b := range f.parts {
		if b == f.action || b.Child.ID == f.action.Child.ID && deletesChildren(b) && deletesChildren(f.action) {
			if keyIndex, isFound := f.findKey(b, row, environment); isFound && compareCauses(b.getCause(keyIndex), first) < 0 {
				first = b.getCause(keyIndex)
			}
		}
	}
	return first
}

// findKey returns the index of the key of b that row refers to.
func (f *causeFinder) findKey(b *batch, row []types.Datum, environment *types.Environment) (keyIndex int, isFound bool) {
	key := make([]types.Datum, len(b.Columns))
	for i, position := range b.Columns {
		convert, isConvertible := types.GetKeyConverter(b.Child.Columns[position].Type, b.Parent.Columns[b.ParentColumns[i]].Type)
		if key[i] = row[position]; key[i].IsNull() || !isConvertible {
			return 0, false
		}
		if convert != nil {
			key[i], _ = convert(key[i], environment) // A value that has a parent fits its type.
		}
	}
	compareKey := func(keyIndex int, getValue func(column int) types.Datum) (order int) {
		for i := 0; i < len(key) && order == 0; i++ {
			order = types.GetComparator(b.Parent.Columns[b.ParentColumns[i]].Type)(b.columns[i][keyIndex], getValue(i))
		}
		return order
	}
	if f.keyOrders == nil {
		f.keyOrders = map[*batch][]int{}
	}
	if f.keyOrders[b] == nil {
		f.keyOrders[b] = sortIndexes(len(b.rowNumbers), func(left, right int) int {
			return compareKey(left, func(column int) types.Datum { return b.columns[column][right] })
		})
	}
	position, isFound := slices.BinarySearchFunc(f.keyOrders[b], func(column int) types.Datum { return key[column] }, compareKey)
	if !isFound {
		return 0, false
	}
	return f.keyOrders[b][position], true
}

// sortIndexes returns the indexes below count, in the stable order of compare.
func sortIndexes(count int, compare func(left, right int) int) []int {
	indexes := make([]int, count)
	for i := range indexes {
		indexes[i] = i
	}
	slices.SortStableFunc(indexes, compare)
	return indexes
}

// numberRows gives the rows of statements the numbers from startRow to endRow, and sorts their batches by them.
func numberRows(statements []*Recorder, startRow int, sortsByCause bool) (endRow int) {
	var causes []*cause
	for _, changes := range statements {
		for i := range changes.causes {
			causes = append(causes, &changes.causes[i])
		}
	}
	if sortsByCause {
		slices.SortStableFunc(causes, func(a, b *cause) int { return compareCauses(*a, *b) })
	}
	// Each cause is replaced with the number of the row itself.
	for i, rowCause := range causes {
		rowCause.rowNumber = startRow + i
	}
	for _, changes := range statements {
		for _, b := range changes.batches {
			for i, rowNumber := range b.rowNumbers {
				b.rowNumbers[i] = changes.causes[rowNumber].rowNumber
			}
		}
		for _, openBatches := range changes.openBatches {
			for _, last := range openBatches {
				if last != nil && hasAction(last) {
					sortKeys(slices.DeleteFunc(slices.Clone(changes.batches), func(b *batch) bool { return b.Reference != last.Reference || b.change != last.change }))
				}
			}
		}
	}
	return startRow + len(causes)
}

// sortKeys orders the keys of batches by their rows, across the batches.
func sortKeys(batches []*batch) {
	keys := batchKeys{batches: batches, startIndexes: []int{0}}
	for i, b := range batches {
		keys.startIndexes = append(keys.startIndexes, keys.startIndexes[i]+len(b.rowNumbers))
	}
	sort.Sort(keys)
}

// batchKeys implements sort.Interface for the concatenated keys of batches.
type batchKeys struct {
	batches []*batch
	// startIndexes has the index of each batch's first key, and then the number of keys.
	startIndexes []int
}

func (k batchKeys) locateKey(index int) (b *batch, keyIndex int) {
	next, _ := slices.BinarySearch(k.startIndexes, index+1)
	return k.batches[next-1], index - k.startIndexes[next-1]
}

func (k batchKeys) Len() int { return k.startIndexes[len(k.batches)] }

func (k batchKeys) Less(i, j int) bool {
	left, i := k.locateKey(i)
	right, j := k.locateKey(j)
	return left.rowNumbers[i] < right.rowNumbers[j]
}

func (k batchKeys) Swap(i, j int) {
	left, i := k.locateKey(i)
	right, j := k.locateKey(j)
	left.rowNumbers[i], right.rowNumbers[j] = right.rowNumbers[j], left.rowNumbers[i]
	for column, values := range left.columns {
		values[i], right.columns[column][j] = right.columns[column][j], values[i]
	}
}
