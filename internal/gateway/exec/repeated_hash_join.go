package exec

import "ordex.invalid/ordex.git/internal/gateway/plan"

// repeatedHashJoin is a plan.HashJoin with IsRepeated. It drops its table at the end of each group of depth. It is
// never part of a task, so it is the only user of that table.
type repeatedHashJoin struct {
	expand
	join  repeatedJoinExpansion
	depth int
}

func (q *Query) buildRepeatedHashJoin(input operator, s *stage, step *plan.HashJoin) operator {
	result := &repeatedHashJoin{depth: max(s.depth-step.NestedCount, 0)}
	result.join = repeatedJoinExpansion{hashJoinExpansion: q.buildHashJoin(s, step), outerValues: rowBuffer{slots: s.buildInputSlots}}
	result.expand = expand{input: input, query: q, expansion: &result.join, inputRow: newHeldRow(s.liveSlots)}
	return result
}

func (r *repeatedHashJoin) next(isRequired bool) (event, error) {
	e, err := r.expand.next(isRequired)
	if err == nil && e.endsGroup(r.depth) {
		r.join.dropTable()
	}
	return e, err
}

func (r *repeatedHashJoin) close() {
	r.expand.close()
	r.join.dropTable()
}

// repeatedJoinExpansion supplies the outer slots of the build.
type repeatedJoinExpansion struct {
	*hashJoinExpansion
	// outerValues is a copy, since the build can outlast the input row that starts it.
	outerValues rowBuffer
}

func (r *repeatedJoinExpansion) start() error {
	if t := r.table; r.outerValues.rowCount == 0 {
		r.outerValues.appendRow(t.query.row)
		copy(t.outerRow.values, r.outerValues.getRow(0))
	}
	return r.hashJoinExpansion.start()
}

func (r *repeatedJoinExpansion) next(isRequired bool) (event, error) {
	e, err := r.hashJoinExpansion.next(isRequired)
	// The build may have replaced the values by copies that it has released.
	r.table.outerRow.restore(r.table.query.row)
	return e, err
}

func (r *repeatedJoinExpansion) dropTable() {
	r.cursor.Close()
	r.table.close()
	clear(r.table.outerRow.values)
	r.outerValues.close()
}
