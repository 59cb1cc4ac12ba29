// Package foreignkey enforces foreign keys.
//
// A Recorder collects the keys that a statement's rows add or remove. Parents that exist are locked by their
// primary keys, together with the statement's own keys. A Queue then makes the other checks, and runs the
// actions, in batches. Each such batch is an ordinary statement of the
// same transaction, so it has the planner's lookup joins and the restarts of READ COMMITTED.
//
// A child locks its parent in mode KEY SHARE, so children of one parent wait neither for each other nor
// for updates of it. Removing a key conflicts with that lock, and looks for children at a snapshot that
// was taken afterwards, at every isolation level. So one of two such transactions always sees the other.
package foreignkey

import (
	"cmp"
	"slices"

	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

const (
	maxBatchKeyCount = 1024
	maxBatchBytes    = 256 << 10
	// batchOverheadBytes approximates the memory of an empty batch.
	batchOverheadBytes = 128
	rowNumberBytes     = 8
)

type change uint8

const (
	childWritten change = iota
	parentDeleted
	parentUpdated
	changeCount
)

// batch holds the keys of one kind of change under one constraint.
type batch struct {
	*catalog.Reference
	change change
	// columns has the values of each key column. For parentUpdated, those of the new keys follow the old.
	columns   [][]types.Datum
	sizeBytes int
	// sourceNumber tells apart the statements of one Enforce whose changes made the batches.
	sourceNumber int
	// rowNumbers has the number of each key's row among those with an action, ascending. It is nil without an action.
	rowNumbers     []int
	referenceIndex int
	// actionCounts has, for the last keys of childWritten, the number of rows with an action up to their own. It is 0 for the earlier ones.
	actionCounts []int
}

// Recorder collects the changes of one attempt of a statement. It implements mutation.RowObserver.
type Recorder struct {
	table      *catalog.Table
	references []*catalog.Reference
	// openBatches is parallel to references.
	openBatches [][changeCount]*batch
	batches     []*batch
	ownParents  []ownParent
	sizeBytes   int
	// rowCount includes the rows that AcceptsUpdate has refused.
	rowCount int
	// actionRowCount counts the earlier rows with an action, and hasActionKey reports that the current one has one.
	actionRowCount int
	hasActionKey   bool
	// causeFinder is nil for a client's statement. Otherwise, causes has an element for each row with an action.
	causeFinder *causeFinder
	causes      []cause
	environment *types.Environment
	// moves is nil unless the statement is an action whose rows are tracked.
	moves             *statementMoves
	unvalidatedWrites []unvalidatedWrite
}

// NewRecorder returns a recorder of the rows of table, or nil if no foreign key concerns it. statement is nil
// for a client's statement.
func NewRecorder(schema *catalog.Catalog, table *catalog.Table, statement *Statement, environment *types.Environment) *Recorder {
	references := schema.ListReferences(table.GetKey())
	if len(references) == 0 {
		return nil
	}
	r := &Recorder{table: table, references: references, openBatches: make([][changeCount]*batch, len(references))}
	if statement == nil {
		return r
	}
	r.causeFinder, r.environment = statement.causeFinder, environment
	if statement.earlierMoves != nil {
		r.moves = &statementMoves{action: statement.batch, earlier: statement.earlierMoves, added: rowMoves{}}
	}
	return r
}

// ContinueWith returns the recorder of both the changes so far and those of next, which is new and belongs to another part of the
// same statement. Either may be nil.
func (r *Recorder) ContinueWith(next *Recorder) *Recorder {
	if r == nil || next == nil {
		return cmp.Or(r, next)
	}
	r.table, r.references, r.openBatches = next.table, next.references, next.openBatches
	return r
}

// GetSizeBytes returns the memory of the keys. It is 0 if there are none, or r is nil.
func (r *Recorder) GetSizeBytes() int {
	if r == nil {
		return 0
	}
	return r.sizeBytes
}

// ObserveRow records a change. oldRow is nil for an insert, and newRow for a deletion.
func (r *Recorder) ObserveRow(oldRow, newRow []types.Datum) {
	r.rowCount++
	if r.moves != nil && newRow != nil {
		r.sizeBytes += r.moves.record(r.table, oldRow, newRow)
	}
	for index, reference := range r.references {
		if reference.Parent.ID == r.table.ID && oldRow == nil {
			r.addOwnParent(reference, newRow)
		}
		if positions := reference.ParentColumns; reference.Parent.ID == r.table.ID && oldRow != nil && countNulls(oldRow, positions) == 0 {
			if newRow == nil {
				r.addKey(index, parentDeleted, positions, oldRow)
			} else if len(listChangedColumns(oldRow, newRow, positions)) > 0 {
				r.addKey(index, parentUpdated, positions, oldRow, newRow)
			}
		}
	}
	if r.hasActionKey {
		r.actionRowCount, r.hasActionKey = r.actionRowCount+1, false
		if r.causeFinder != nil {
			r.causes = append(r.causes, r.causeFinder.findCause(oldRow, r.environment))
			r.sizeBytes += causeBytes
		}
	}
	// As in PostgreSQL, the checks of a row's own keys follow its actions.
	for index, reference := range r.references {
		if reference.Child.ID == r.table.ID {
			r.observeChild(index, oldRow, newRow)
		}
	}
}

func (r *Recorder) observeChild(referenceIndex int, oldRow, newRow []types.Datum) {
	reference, needsCheck := r.references[referenceIndex], false
	if positions := reference.Columns; newRow != nil && (oldRow == nil || r.isKeyChanged(oldRow, newRow, positions)) {
		// A partly NULL key matches no parent.
		nullCount := countNulls(newRow, positions)
		needsCheck = nullCount == 0 || reference.IsMatchFull && nullCount < len(positions)
		if needsCheck {
			r.addKey(referenceIndex, childWritten, positions, newRow)
		}
	}
	if reference.IsNotValid && reference.IsDeferrable {
		r.addUnvalidatedWrite(reference, oldRow, newRow, needsCheck)
	}
}

// AcceptsUpdate implements mutation.RowObserver.
func (r *Recorder) AcceptsUpdate(oldRow, newRow []types.Datum) bool {
	if r.moves == nil || !r.moves.isRepeated(r.table, oldRow, newRow) {
		return true
	}
	r.rowCount++
	return false
}

// listChangedColumns returns those of positions whose values differ, even if they compare as equal, like 1 and 1.00.
func listChangedColumns(oldRow, newRow []types.Datum, positions []int) (changed []int) {
	for _, position := range positions {
		if !oldRow[position].IsIdentical(newRow[position]) {
			changed = append(changed, position)
		}
	}
	return changed
}

func encodeRowKey(table *catalog.Table, row []types.Datum) string {
	key, _ := table.GetPrimaryIndex().Layout.AppendKey(nil, row)
	return string(key)
}

func countNulls(row []types.Datum, positions []int) (count int) {
	for _, position := range positions {
		if row[position].IsNull() {
			count++
		}
	}
	return count
}

func (r *Recorder) isDistinct(position int, left, right types.Datum) bool {
	if left.IsNull() || right.IsNull() {
		return left.IsNull() != right.IsNull()
	}
	return types.GetComparator(r.table.Columns[position].Type)(left, right) != 0
}

func (r *Recorder) isKeyChanged(oldRow, newRow []types.Datum, positions []int) bool {
	return slices.ContainsFunc(positions, func(position int) bool { return r.isDistinct(position, oldRow[position], newRow[position]) })
}

func (r *Recorder) isLastKey(b *batch, row []types.Datum, positions []int) bool {
	for i, position := range positions {
		if values := b.columns[i]; !values[len(values)-1].IsIdentical(row[position]) {
			return false
		}
	}
	return true
}

func (r *Recorder) addKey(referenceIndex int, kind change, positions []int, rows ...[]types.Datum) {
	b := r.openBatches[referenceIndex][kind]
	// The children of one parent are often adjacent.
	if b != nil && r.isLastKey(b, rows[0], positions) {
		return
	}
	sizeBytes := 0
	if b == nil || len(b.columns[0]) == maxBatchKeyCount || b.sizeBytes >= maxBatchBytes {
		b = &batch{Reference: r.references[referenceIndex], change: kind, referenceIndex: referenceIndex, columns: make([][]types.Datum, len(rows)*len(positions))}
		r.openBatches[referenceIndex][kind] = b
		r.batches = append(r.batches, b)
		sizeBytes = batchOverheadBytes
	}
	for i := range b.columns {
		value := rows[i/len(positions)][positions[i%len(positions)]].Clone()
		b.columns[i] = append(b.columns[i], value)
		sizeBytes += types.DatumSize
		if value.IsBytes() {
			sizeBytes += len(value.Bytes())
		}
	}
	if hasAction(b) {
		b.rowNumbers, r.hasActionKey = append(b.rowNumbers, r.actionRowCount), true
		sizeBytes += rowNumberBytes
	} else if kind == childWritten && r.causeFinder == nil && r.actionRowCount > 0 {
		b.actionCounts = append(b.actionCounts, r.actionRowCount)
		sizeBytes += rowNumberBytes
	}
	b.sizeBytes += sizeBytes
	r.sizeBytes += sizeBytes
}
