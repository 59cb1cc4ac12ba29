// Package plan defines the physical plan that the planner hands to the executor.
//
// A plan is a linear pipeline of steps over one row of slots. The pipeline starts from a single
// row with no slot set. Each step takes the ordered rows of the step before it, may set more slots,
// and passes rows on. Every slot is written by exactly one step, and any later step may read it;
// the executor works out which slots it must buffer.
//
// A table scan is a Lookup on the initial row. A double read is a Lookup on an index followed by a
// Lookup on the primary index. An inner join is another Lookup. Outer joins, semi-joins and
// correlated subqueries wrap their steps in a Nested.
//
// Plans are immutable and are shared by concurrent queries.
package plan

import (
	"ordex.invalid/ordex.git/internal/data/expr"
)

// Plan is an executable query.
type Plan struct {
	// SlotCount is the width of the row.
	SlotCount int
	Steps     []Step
	// Output lists the slots of the result columns. A slot may appear more than once.
	Output []int
	// SlotNames names each slot for EXPLAIN. It may be shorter than SlotCount.
	SlotNames []string
	// IsParallelSafe reports that no expression has an effect or reads the session, so any goroutine can evaluate them in any order.
	IsParallelSafe bool
	// VariesSetting reports that rows can call set_config with different values, which other expressions may read.
	VariesSetting bool
	// Estimates has, for EXPLAIN, the expected number of rows after some of the steps.
	Estimates map[Step]float64
}

// Step is one stage of a pipeline. The types of this package are its only implementations.
type Step interface{ isStep() }

// Filter drops the rows for which Predicate is not true.
type Filter struct {
	Predicate expr.Expr
}

// Project evaluates Expressions[i] into Slots[i], in order.
type Project struct {
	Expressions []expr.Expr
	Slots       []int
}

// Values emits, for each input row, one row per element of Rows, with Rows[r][i] in Slots[i].
type Values struct {
	Rows  [][]expr.Expr
	Slots []int
}

// Generate emits, for each input row, the rows of a set-returning function.
type Generate struct {
	Generator Generator
	// Slots lists the slots that the generator's iterator sets.
	Slots []int
}

// Limit skips Offset rows and then passes at most Count rows. Both are bigint expressions over
// parameters and outer slots. A nil or NULL Count is no limit, and a nil or NULL Offset is zero.
//
// The executor sizes the reads of earlier steps from the limit, and turns an earlier Sort into a
// top-N. The planner places a Limit before a MustExist Lookup, so that skipped rows are not fetched.
type Limit struct {
	Count, Offset expr.Expr
	// Locker, unless nil, locks each row that the step counts, and may drop rows before they are counted.
	Locker RowLocker
}

// Sort orders rows by Keys. Rows with equal keys keep their input order.
type Sort struct {
	Keys []SortKey
	// PresortedCount is the number of leading Keys by which the input is already ordered. Only a
	// run of rows that are equal in them is buffered.
	PresortedCount int
	// KeepsFirstRow lets the sort drop all rows of a run but the first, for DISTINCT ON.
	KeepsFirstRow bool
}

// SortKey is one column of an ordering.
type SortKey struct {
	Column
	Descending, NullsFirst bool
}

// Distinct passes the first row of each distinct value of Keys, in input order.
type Distinct struct {
	Keys []Column
	// PresortedCount is the number of leading Keys whose equal values are adjacent in the input.
	PresortedCount int
}

// Aggregate emits one row per distinct value of Keys, in order of first appearance, with the result
// of Calls[i] in Calls[i].Slot. All other slots hold the values of the group's first row. Without
// Keys it emits exactly one row, even for no input; then only outer slots and results are valid.
type Aggregate struct {
	Keys []Column
	// PresortedCount is the number of leading Keys whose equal values are adjacent in the input.
	PresortedCount int
	Calls          []AggregateCall
	// Partial is set if the stores compute parts of some calls.
	Partial *Partial
	// EmitsPrefixes also emits the rows of a group so far, as a Prefix, while later steps may stop early. All Keys are
	// presorted, and the only call packs rows that arrive in its order.
	EmitsPrefixes bool
}

// Partial links a Lookup whose entries the stores combine with the Aggregate that merges the parts.
// A row then stands for its own entry and for the later entries that were combined with it.
type Partial struct {
	// Slot is set by the Lookup to the partial result of the later entries, or to NULL if there are none.
	Slot int
	// CallIndexes lists, in ascending order, the calls of the Aggregate that the partial result covers.
	CallIndexes []int
	// HasRowCount reports that the partial result starts with count(*). The combined entries then agree in
	// the arguments of the other calls, which take the row's value that many more times.
	HasRowCount bool
}

// HashJoin is an inner join for an input that no index serves. It runs Build once per query, on
// first use, and keeps its rows. For each input row it emits the kept rows, in their
// order, whose BuildKeys equal ProbeKeys. NULL matches nothing. Without keys every kept row matches,
// which materializes an uncorrelated subquery.
type HashJoin struct {
	// Build is a pipeline of its own that reads no slot of the enclosing one, unless IsRepeated.
	Build []Step
	// IsRepeated runs Build again in each group of input rows, which have one value in each slot that it reads. The groups are
	// those of the enclosing Nested after leaving NestedCount others, or else the runs of the pipeline.
	IsRepeated  bool
	NestedCount int
	// BuildKeys[i] and ProbeKeys[i] have the same type.
	BuildKeys, ProbeKeys []Column
	// IsSorted makes it a merge join: Build and the input both ascend in their one key, so only the
	// rows of the current key are kept. Build starts again if the input's key falls.
	IsSorted bool
	// MayRebuild reports that every run of Build gives the same rows, so that they can be dropped while memory is short.
	MayRebuild bool
	// FilterKeyCount, unless 0, makes it an optional filter, and estimates the keys that Build reads. It then writes no
	// slot, and may pass rows without a match, which a later step drops.
	FilterKeyCount int
}

// IsRepeatedHashJoin reports whether step is a HashJoin with IsRepeated.
func IsRepeatedHashJoin(step Step) bool {
	join, isJoin := step.(*HashJoin)
	return isJoin && join.IsRepeated
}

// MaxFilterKeyCount bounds HashJoin.FilterKeyCount.
const MaxFilterKeyCount = 20_000

// NestedKind says how a Nested combines an input row with the rows that its steps produce from it.
type NestedKind uint8

const (
	// Inner emits every produced row. It scopes a Limit, Sort, Distinct or Aggregate to each input row.
	Inner NestedKind = iota
	// Left is Inner, but emits the input row with the nested slots NULL if no row is produced.
	Left
	// Semi emits the first produced row.
	Semi
	// Anti emits the input row if no row is produced.
	Anti
	// First is Left limited to the first produced row. With a Project of TRUE it evaluates EXISTS.
	First
	// Single is Left, but a second produced row is a cardinality violation (a scalar subquery).
	Single
)

// Nested runs Steps on each input row separately, while their Lookups still batch keys across input
// rows. Steps may read the slots of the input row, and may contain further Nested steps.
type Nested struct {
	Kind  NestedKind
	Steps []Step
	// Memoize reuses the rows of an earlier input row that agrees in all slots that Steps read.
	Memoize bool
	// MaxMatchCount, unless 0, is a small number of entries per input row that is rarely exceeded. They are read at
	// once, even if the first may be enough.
	MaxMatchCount int
}

func (*Filter) isStep()    {}
func (*Project) isStep()   {}
func (*Values) isStep()    {}
func (*Generate) isStep()  {}
func (*Limit) isStep()     {}
func (*Sort) isStep()      {}
func (*Distinct) isStep()  {}
func (*Aggregate) isStep() {}
func (*HashJoin) isStep()  {}
func (*Nested) isStep()    {}
func (*Lookup) isStep()    {}
