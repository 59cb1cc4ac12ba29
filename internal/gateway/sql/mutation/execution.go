package mutation

import (
	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner"
)

const (
	// keyOverheadBytes estimates the memory of a map entry beyond the bytes of its key.
	keyOverheadBytes = 48
	maxReusedBytes   = 4 << 10
)

// StatementHost is the Host of an Execution.
type StatementHost interface {
	Host
	// ExpectEntry fails the statement with 40001 unless, once key is locked, its latest value starts with valuePrefix. It copies both.
	ExpectEntry(key, valuePrefix []byte)
}

// Execution applies the output rows of an INSERT, UPDATE, DELETE or SELECT ... FOR UPDATE. It is reused
// from statement to statement.
type Execution struct {
	Writer
	statement     *planner.Statement
	table         *Table
	context       *expr.Context
	statementHost StatementHost
	// writtenKeys has the arbiter keys that an INSERT ... ON CONFLICT has written or, with false, vacated. The
	// plan does not see them, since a statement does not read its own writes.
	writtenKeys     map[string]bool
	writtenKeyBytes int
	// trackedKeys has the arguments of TrackKey whose rows are still in the plan.
	trackedKeys map[string]bool
}

// Begin starts statement or, before End, its next part. table is its compiled target, or nil if it has no Mutation.
func (e *Execution) Begin(sink Sink, host StatementHost, statement *planner.Statement, table *Table, ctx *expr.Context) {
	e.Sink, e.statementHost, e.context = sink, host, ctx
	e.SetHost(host)
	e.statement, e.table = statement, table
}

// End drops the references to the statement, and all buffers that have grown large.
func (e *Execution) End() {
	writer := e.Writer
	writer.Sink, writer.Observer = nil, nil
	writer.writtenBytes, writer.host = 0, nil
	writer.computer, writer.oldComputer = encoding.Computer{}, encoding.Computer{}
	writer.terms, writer.oldTerms = encoding.TermList{}, encoding.TermList{}
	if cap(writer.key)+cap(writer.value)+cap(writer.oldValue) > maxReusedBytes {
		writer = Writer{}
	}
	*e = Execution{Writer: writer}
}

// GetSizeBytes returns the memory that grows with the number of rows.
func (e *Execution) GetSizeBytes() int { return e.writtenKeyBytes }

// ApplyRow makes the writes of one output row. isAffected is false for a row that ON CONFLICT skips.
func (e *Execution) ApplyRow(row []types.Datum) (isAffected bool, err error) {
	e.bufferLocks(e.statement.Locks, row)
	mutation := e.statement.Mutation
	switch {
	case mutation == nil:
		return true, nil
	case mutation.OnConflict != nil:
		return e.resolveConflict(mutation, row)
	case e.statement.Kind != planner.Insert && e.isChangedByOtherPart(mutation, row[mutation.OldOffset:]):
		return false, nil
	case e.statement.Kind == planner.Delete:
		e.recordOverlap(mutation, row[mutation.OldOffset:], nil)
		return true, e.DeleteRow(mutation.Table, row[mutation.OldOffset:])
	case e.statement.Kind == planner.Update && e.Observer != nil && !e.Observer.AcceptsUpdate(row[mutation.OldOffset:], row[mutation.NewOffset:]):
		return false, nil
	}
	return true, e.writeRow(mutation, row, e.statement.Kind == planner.Update)
}

func (e *Execution) writeRow(mutation *planner.Mutation, row []types.Datum, isUpdate bool) error {
	var oldRow []types.Datum
	if isUpdate {
		oldRow = row[mutation.OldOffset:]
	}
	newRow := row[mutation.NewOffset:]
	if err := e.table.checkChangedRow(e.context, oldRow, newRow); err != nil {
		return err
	}
	e.recordOverlap(mutation, oldRow, newRow)
	if isUpdate {
		return e.UpdateRow(mutation.Table, oldRow, newRow)
	}
	return e.InsertRow(mutation.Table, newRow)
}

func (e *Execution) resolveConflict(mutation *planner.Mutation, row []types.Datum) (isAffected bool, err error) {
	clause := mutation.OnConflict
	proposedRow := row[clause.ProposedOffset:]
	action := planner.ConflictAction(row[clause.ActionOffset].Int())
	if clause.IsUpdate || action == planner.InsertRow {
		e.untrackKeys(mutation, row)
	}
	if err := e.table.CheckRow(e.context, proposedRow); err != nil {
		return false, err
	}
	isRepeated := action == planner.SkipRepeatedRow || e.hasWrittenKey(clause.Arbiters, proposedRow)
	switch {
	case isRepeated && clause.IsUpdate:
		return false, sqlerror.New(pgerrcode.CardinalityViolation, "ON CONFLICT DO UPDATE command cannot affect row a second time").
			WithHint("Ensure that no rows proposed for insertion within the same command have duplicate constrained values.")
	case isRepeated:
		return false, nil
	case action == planner.SkipRow && !clause.IsUpdate:
		arbiter := clause.Arbiters[0]
		if len(clause.Arbiters) > 1 {
			arbiter = clause.Arbiters[row[clause.ArbiterOffset].Int()]
		}
		if e.encodeUniqueKey(arbiter, proposedRow) && len(e.key) <= MaxKeyBytes {
			e.Sink.CheckNotDeleted(e.key)
		}
		return false, e.checkNotVacatedByOtherPart(mutation, arbiter, proposedRow)
	case action != planner.InsertRow && e.IsKeyVacated(clause.Arbiters[0], proposedRow):
		if mutation.FollowsOverlap {
			return false, errVacatedByOtherPart
		}
		// A subquery made the plan choose the action before the earlier row was applied.
		return false, sqlerror.NewUnsupported("a subquery in an ON CONFLICT DO UPDATE that changes a key which a later row proposes again")
	case action == planner.SkipRow:
		e.lockTableRow(mutation.Table, row[mutation.OldOffset:], storepb.LockMode_LOCK_MODE_NO_KEY_UPDATE)
		return false, nil
	case action == planner.UpdateRow:
		e.recordKeys(clause.Arbiters, row[mutation.OldOffset:], false)
	}
	e.recordKeys(clause.Arbiters, row[mutation.NewOffset:], true)
	err = e.writeRow(mutation, row, action == planner.UpdateRow)
	if err != nil && action == planner.UpdateRow {
		// The error stands only if the row is unchanged once it is locked.
		e.lockTableRow(mutation.Table, row[mutation.OldOffset:], storepb.LockMode_LOCK_MODE_NO_KEY_UPDATE)
	}
	return true, err
}

// IsKeyVacated implements planner.ConflictTracker.
func (e *Execution) IsKeyVacated(index *catalog.Index, row []types.Datum) bool {
	isUnique := e.encodeUniqueKey(index, row)
	isTaken, isKnown := e.writtenKeys[string(e.key)]
	return isUnique && isKnown && !isTaken
}

// TrackKey implements planner.ConflictTracker.
func (e *Execution) TrackKey(index *catalog.Index, row []types.Datum) (isUnwritten bool) {
	if !e.encodeUniqueKey(index, row) || len(e.key) > MaxKeyBytes {
		return true
	}
	if e.trackedKeys == nil {
		e.trackedKeys = map[string]bool{}
	}
	e.trackedKeys[string(e.key)] = true
	return !e.writtenKeys[string(e.key)]
}

// ReserveKeys implements planner.ConflictTracker.
func (e *Execution) ReserveKeys(arbiters []*catalog.Index, row []types.Datum) (isReserved bool) {
	for _, index := range arbiters {
		if e.encodeUniqueKey(index, row) && (e.writtenKeys[string(e.key)] || e.trackedKeys[string(e.key)]) {
			return false
		}
	}
	for _, index := range arbiters {
		e.TrackKey(index, row)
	}
	return true
}

func (e *Execution) untrackKeys(mutation *planner.Mutation, row []types.Datum) {
	if len(e.trackedKeys) == 0 {
		return
	}
	for _, index := range mutation.OnConflict.Arbiters {
		if e.encodeUniqueKey(index, row[mutation.OnConflict.ProposedOffset:]) {
			delete(e.trackedKeys, string(e.key))
		}
	}
	if mutation.OnConflict.IsUpdate && e.encodeUniqueKey(mutation.Table.GetPrimaryIndex(), row[mutation.OldOffset:]) {
		delete(e.trackedKeys, string(e.key))
	}
}

// LockTrackedKeys follows an error of the plan, which may have come from any of their rows.
func (e *Execution) LockTrackedKeys() {
	for key := range e.trackedKeys {
		e.Sink.Lock([]byte(key), storepb.LockMode_LOCK_MODE_NO_KEY_UPDATE)
	}
}

// encodeUniqueKey sets e.key, and reports whether row has an entry in index that no other row may share.
// The write of the row reports an error of the index's expressions.
func (e *Execution) encodeUniqueKey(index *catalog.Index, row []types.Datum) (isUnique bool) {
	if computed, _ := e.computer.Apply(index.Layout, row); computed != nil {
		e.key, isUnique = index.Layout.AppendKey(e.key[:0], computed)
	}
	return isUnique
}

func (e *Execution) hasWrittenKey(arbiters []*catalog.Index, row []types.Datum) bool {
	for _, index := range arbiters {
		if e.encodeUniqueKey(index, row) && e.writtenKeys[string(e.key)] {
			return true
		}
	}
	return false
}

func (e *Execution) recordKeys(arbiters []*catalog.Index, row []types.Datum, isTaken bool) {
	if e.writtenKeys == nil {
		e.writtenKeys = map[string]bool{}
	}
	for _, index := range arbiters {
		if index.Unique && e.encodeUniqueKey(index, row) {
			e.writtenKeys[string(e.key)] = isTaken
			e.writtenKeyBytes += len(e.key) + keyOverheadBytes
		}
	}
}
