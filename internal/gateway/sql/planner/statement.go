package planner

import (
	"slices"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/pgcatalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/optimizer"
)

// Kind is the command of a statement.
type Kind uint8

// The commands that have a plan. VALUES is a Select.
const (
	Select Kind = iota
	Insert
	Update
	Delete
)

// Statement is a planned statement. It is immutable and is shared between sessions.
//
// A row of Plan's output starts with the values of Columns. Mutation and Locks give the offsets of
// the values after them, which the client does not see.
type Statement struct {
	Kind Kind
	optimizer.Result
	// Columns describes the select list or the RETURNING list.
	Columns []ResultColumn
	// ParameterTypes has the declared or inferred type of $1, $2 and so on.
	ParameterTypes []types.Type
	// Literals lists the literals that the plan reads as parameters, after those of ParameterTypes.
	Literals []LiteralParameter
	// FixedLiterals has indexes in Options.Literals. The plan depends on these values even if Literals lists them
	// too, since a WITH query or a named window is bound at each use.
	FixedLiterals map[int]bool
	// Mutation is nil for a Select.
	Mutation *Mutation
	// InsertsSortedRows marks an Insert whose query has ORDER BY.
	InsertsSortedRows bool
	// Locks lists the tables of all locking clauses.
	Locks []RowLock
	// Parts is nil unless the WITH clause has writes. It is then in the order of execution, and includes the statement itself.
	Parts []*Part
	// Accesses must be checked before each execution.
	Accesses []Access
	// UnpopulatedViewError, unless nil, fails each execution. Such a statement can still be described.
	UnpopulatedViewError error
	// SizeBytes estimates the memory of the statement and its compiled form.
	SizeBytes int
	// CatalogBytes is the size of an index of the catalog, which the statement shares only until the catalog changes.
	CatalogBytes int
	// SystemObjects is nil unless the statement uses the system catalogs.
	SystemObjects *pgcatalog.Objects
}

// ListParts yields s and its other parts.
func (s *Statement) ListParts(yield func(*Statement) bool) {
	if s.Parts == nil {
		yield(s)
	}
	for _, part := range s.Parts {
		if !yield(part.Statement) {
			return
		}
	}
}

// ReadsOnlyRowOf reports whether the statement reads one row of table by its primary key, and nothing else. Unless
// permitsFilter is set, the store must evaluate all conditions on that row.
func (s *Statement) ReadsOnlyRowOf(table *catalog.Table, permitsFilter bool) bool {
	lookup, isFiltered := s.Plan.FindOnlyPoint()
	return lookup != nil && (permitsFilter || !isFiltered) && lookup.IndexName == table.GetPrimaryIndex().Name
}

// ResultColumn describes one column of the result.
type ResultColumn struct {
	Name string
	Type types.Type
	// IsJSON describes a text column to the client as json.
	IsJSON        bool
	HasCollationC bool
	// Table is the table whose column at ColumnIndex this is, or nil for a computed column or one of a view.
	Table       *catalog.Table
	ColumnIndex int
}

// NoOffset is the offset of a value that the plan does not output.
const NoOffset = -1

// Mutation says how each output row of an INSERT, UPDATE or DELETE changes Table. An offset of a
// table row is the index of the first of len(Table.Columns) consecutive output values. Defaults and
// assignment casts are applied; constraints are not checked. No existing row is output twice.
type Mutation struct {
	Table *catalog.Table
	// OldOffset locates the existing row: for Update, Delete and ON CONFLICT DO UPDATE.
	OldOffset int
	// NewOffset locates the row to write: for Insert and Update.
	NewOffset int
	// OnConflict is set for an Insert with that clause.
	OnConflict *OnConflict
	// Escrow is set for an Update of an escrow column.
	Escrow *Escrow
	// PrecedesOverlap and FollowsOverlap report that a later or an earlier Part may meet the same rows or keys.
	PrecedesOverlap, FollowsOverlap bool
}

// OnConflict describes the output of INSERT ... ON CONFLICT. The plan finds conflicts with the rows
// that existed before the statement. The writer finds those between rows of the statement: when the
// proposed row has the non-NULL key, in one of Arbiters, of a row that the statement already wrote,
// DO NOTHING skips it and DO UPDATE fails with a cardinality violation.
type OnConflict struct {
	Arbiters []*catalog.Index
	IsUpdate bool
	// HasBuildingArbiter reports that the clause has no target, and that a unique index, which Arbiters omits, is being built.
	HasBuildingArbiter bool
	// ProposedOffset locates the row proposed for insertion, which must satisfy the NOT NULL and
	// CHECK constraints whatever the action.
	ProposedOffset int
	// ActionOffset locates an integer ConflictAction.
	ActionOffset int
	// ArbiterOffset locates the index in Arbiters of the first one with a conflict. It is set only if there are several.
	ArbiterOffset int
}

// ConflictAction says what to do with one row of an INSERT ... ON CONFLICT.
type ConflictAction int64

const (
	// InsertRow inserts the new row.
	InsertRow ConflictAction = iota
	// UpdateRow replaces the old row by the new row.
	UpdateRow
	// SkipRow neither writes, counts nor returns the row.
	SkipRow
	// SkipRepeatedRow is SkipRow for a row whose key another row of a DO NOTHING has reserved.
	SkipRepeatedRow
)

// RowLock locates the primary key of a row to lock.
type RowLock struct {
	Table *catalog.Table
	// KeyOffset is the index of the first output value of the primary key's columns, in key order.
	// It is NoOffset if a step of the plan takes the locks.
	KeyOffset  int
	Mode       storepb.LockMode
	WaitPolicy WaitPolicy
	// UniqueIndexes are the secondary keys that a KEY SHARE lock protects. The values of their key columns
	// follow those of the primary key.
	UniqueIndexes []*catalog.Index
}

// ListKeyPositions returns the table's columns whose values start at KeyOffset.
func (l *RowLock) ListKeyPositions() []int {
	positions := l.Table.GetPrimaryIndex().ListKeyPositions()
	for _, index := range l.UniqueIndexes {
		positions = slices.Concat(positions, index.ListKeyPositions())
	}
	return positions
}

// WaitPolicy says what to do about a row that another transaction has locked. Of several, the highest applies.
type WaitPolicy uint8

// The policies, in the order of the parser's.
const (
	Wait WaitPolicy = iota + 1
	SkipLocked
	NoWait
)
