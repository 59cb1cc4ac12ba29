package plan

// Iterate runs Steps again and again for each input row, and emits their rows, until a run has none. Steps
// read the slot Previous, which is NULL in the first run, and then has the slot Value of the last row so far.
// It skips through the distinct values of the first column of an index.
type Iterate struct {
	Steps           []Step
	Previous, Value int
	// IsRecursion tells EXPLAIN that this is a recursive query, not a skip scan.
	IsRecursion bool
}

func (*Iterate) isStep() {}
