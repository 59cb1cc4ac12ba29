package plan

// MergeUnion emits, for each input row, the rows of all Branches in the order of Keys. Each branch is a
// pipeline that starts from the input row, has that order, and writes every slot that later steps read.
type MergeUnion struct {
	Branches [][]Step
	Keys     []SortKey
}

func (*MergeUnion) isStep() {}
