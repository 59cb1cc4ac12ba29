package plan

import "ordex.invalid/ordex.git/internal/data/expr"

// Alternatives emits, for each input row, the rows of one of several equivalent pipelines, and reads within
// a constant factor of the keys of the cheapest (I25).
//
// The preferred branch runs alone at first. If it has not finished after some hundred keys, the competing
// branches advance side by side, with their rows held back, until one ends or has more rows than can be held.
// A branch that runs out of memory gives way to the others.
type Alternatives struct {
	// Branches starts with the preferred one. Each is a pipeline that starts from the input row, writes every
	// slot that later steps read, and has no volatile expression if it competes.
	Branches [][]Step
	// ScannedKeyCounts has, by the index of a branch, the size of a table that it must scan before it can win.
	// Such a branch starts later than the others.
	ScannedKeyCounts map[int]int
	// Condition, unless nil, replaces the competition of two branches: the first runs if it is true, and otherwise the second.
	Condition expr.Expr
	// IsFallback also replaces that competition: the second branch runs only if the first is short of memory before it has given
	// a row or called a volatile function. Such a step is the only one of its plan.
	IsFallback bool
}

func (*Alternatives) isStep() {}
