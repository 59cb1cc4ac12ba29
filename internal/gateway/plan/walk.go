package plan

// ListPipelines returns the steps that step contains.
func ListPipelines(step Step) [][]Step {
	switch step := step.(type) {
	case *Nested:
		return [][]Step{step.Steps}
	case *Iterate:
		return [][]Step{step.Steps}
	case *HashJoin:
		return [][]Step{step.Build}
	case *MergeUnion:
		return step.Branches
	case *Alternatives:
		return step.Branches
	}
	return nil
}

// CountSteps counts steps and the steps that they contain.
func CountSteps(steps []Step) int {
	count := len(steps)
	for _, step := range steps {
		for _, pipeline := range ListPipelines(step) {
			count += CountSteps(pipeline)
		}
	}
	return count
}
