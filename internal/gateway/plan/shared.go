package plan

// SharedQuery is a subquery that several SharedScan steps read, such as a WITH query whose rows
// could differ between two evaluations. It runs once for each distinct value of Inputs, on first use,
// and its rows are kept until the query ends.
type SharedQuery struct {
	// Name is for EXPLAIN.
	Name  string
	Steps []Step
	// Inputs lists the slots of enclosing pipelines that Steps read.
	Inputs  []Column
	Outputs []int
	// Execution, unless nil, is the one of Inputs that has an expr.NewExecutionNumber. A new value drops the rows so far.
	Execution *Column
}

// SharedScan emits, for each input row, the rows of Source, with Source.Outputs[i] in Slots[i].
type SharedScan struct {
	Source *SharedQuery
	Slots  []int
}

func (*SharedScan) isStep() {}
