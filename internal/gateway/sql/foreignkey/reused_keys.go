package foreignkey

import (
	"maps"
	"slices"

	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

// A statement such as SET id = id - 1 gives one parent the former key of another. An action finds children by their values,
// so it would also match those that an earlier action has just moved to that key. Enforce then tracks the moved rows.

// rowEntryBytes approximates the memory of a tracked row beyond its keys.
const rowEntryBytes = 128

// columnMove is the change of some columns of a row by an action.
type columnMove struct {
	action    *batch
	positions []int
}

// rowMoves is keyed by the current primary keys of the rows.
type rowMoves map[string][]columnMove

// statementMoves has the moves of one attempt of an action.
type statementMoves struct {
	action         *batch
	earlier, added rowMoves
	vacatedKeys    []string
	sizeBytes      int
}

// isRepeated reports whether the update would overwrite the result of an action for another parent row. Only a second
// change of the same parent, which a later statement has made, legitimately does.
func (m *statementMoves) isRepeated(table *catalog.Table, oldRow, newRow []types.Datum) bool {
	return slices.ContainsFunc(m.earlier[encodeRowKey(table, oldRow)], func(move columnMove) bool {
		isSecondChange := move.action.Name == m.action.Name && move.action.sourceNumber != m.action.sourceNumber
		return !isSecondChange && len(listChangedColumns(oldRow, newRow, move.positions)) > 0
	})
}

// record returns the memory that it adds.
func (m *statementMoves) record(table *catalog.Table, oldRow, newRow []types.Datum) (sizeBytes int) {
	oldKey, newKey := encodeRowKey(table, oldRow), encodeRowKey(table, newRow)
	m.added[newKey] = append(slices.Clip(m.earlier[oldKey]), columnMove{m.action, listChangedColumns(oldRow, newRow, m.action.Columns)})
	m.vacatedKeys = append(m.vacatedKeys, oldKey)
	sizeBytes = rowEntryBytes + len(oldKey) + len(newKey)
	m.sizeBytes += sizeBytes
	return sizeBytes
}

// apply follows the successful attempt.
func (m *statementMoves) apply() {
	for _, key := range m.vacatedKeys {
		delete(m.earlier, key)
	}
	maps.Copy(m.earlier, m.added)
}

// reusesKeys reports whether a column that an action follows has gained a value that another row has lost.
func (r *Recorder) reusesKeys() bool {
	oldValues, newValues := map[*catalog.Column][]types.Datum{}, map[*catalog.Column][]types.Datum{}
	for _, b := range r.batches {
		if b.change != parentUpdated || b.OnUpdate == catalog.NoAction {
			continue
		}
		for i, position := range b.ParentColumns {
			column := &b.Parent.Columns[position]
			for index, oldValue := range b.columns[i] {
				if newValue := b.columns[len(b.ParentColumns)+i][index]; !newValue.IsNull() && !newValue.IsIdentical(oldValue) {
					oldValues[column], newValues[column] = append(oldValues[column], oldValue), append(newValues[column], newValue)
				}
			}
		}
	}
	for column, values := range oldValues {
		compare := types.GetComparator(column.Type)
		slices.SortFunc(values, compare)
		for _, value := range newValues[column] {
			if _, isFound := slices.BinarySearchFunc(values, value, compare); isFound {
				return true
			}
		}
	}
	return false
}
