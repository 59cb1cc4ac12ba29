package span

import (
	"slices"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
)

// predicateKind says how a condition can narrow a scan.
type predicateKind uint8

const (
	// The zero kind cannot narrow a scan.
	_ predicateKind = iota
	// equality holds when the column equals one of the operands.
	equality
	// inequality compares the columns, as a row, with the operands.
	inequality
	// notNull is IS NOT NULL.
	notNull
	// likePrefix is LIKE with the operand as pattern.
	likePrefix
	// disjunction is an OR of branches, other than one that is an equality.
	disjunction
	// guard does not read the table, so it holds for all its rows or for none.
	guard
)

// Predicate is a condition, analyzed for use in the keys of one table.
type Predicate struct {
	Condition expr.Expr
	// IsImplied marks a condition that follows from others. It may narrow a scan, but is never evaluated.
	IsImplied bool
	kind      predicateKind
	// columns are table positions. Only a row comparison has more than one.
	columns  []int
	operator expr.CompareOperator
	operands []operand
	// extraValueCount estimates how many more values than operands an equality has.
	extraValueCount int
	// isTruncated marks a row comparison that has more fields than columns.
	isTruncated bool
	branches    [][]Predicate
}

// Analyzer classifies the conditions on one table.
type Analyzer struct {
	Table *logical.Table
	// IsKnown reports whether an expression can be evaluated before the table is read.
	IsKnown func(expr.Expr) bool
	// MayHavePrefix reports whether a LIKE pattern can narrow a scan.
	MayHavePrefix  func(pattern expr.Expr) bool
	EstimateLength func(array expr.Expr) float64
}

// Analyze returns a predicate for each of conditions.
func (a Analyzer) Analyze(conditions []expr.Expr) []Predicate {
	predicates := make([]Predicate, len(conditions))
	for i, condition := range conditions {
		predicates[i] = a.analyzeCondition(condition)
		predicates[i].Condition = condition
	}
	return predicates
}

// GetFixedColumn returns the position of the column that the predicate limits to one value.
// mayBeNull reports that the value can be NULL, which does not make a unique index select one row.
func (p *Predicate) GetFixedColumn() (position int, mayBeNull, ok bool) {
	if p.kind != equality || len(p.operands) != 1 || p.operands[0].isArray {
		return 0, false, false
	}
	return p.columns[0], p.operands[0].matchesNull, true
}

// RejectsNull reports whether the predicate is never true when the column at position is NULL.
func (p *Predicate) RejectsNull(position int) bool {
	if len(p.columns) == 0 || p.columns[0] != position {
		return false
	}
	for i := range p.operands {
		if p.operands[i].matchesNull {
			return false
		}
	}
	return true
}

func (a Analyzer) analyzeCondition(condition expr.Expr) Predicate {
	if a.IsKnown(condition) {
		return Predicate{kind: guard}
	}
	switch node := condition.(type) {
	case *expr.Column:
		return a.analyzeComparison(expr.Equal, []expr.Expr{node}, []expr.Expr{expr.NewBoolean(true)})
	case *expr.Not:
		if operands := expr.GetDistinctOperands(node.Operand); operands != nil {
			return a.analyzeNotDistinct(operands)
		}
		return a.analyzeComparison(expr.Equal, []expr.Expr{node.Operand}, []expr.Expr{expr.NewBoolean(false)})
	case *expr.Comparison:
		return a.analyzeComparison(node.Operator, []expr.Expr{node.Left}, []expr.Expr{node.Right})
	case *expr.RowComparison:
		return a.analyzeComparison(node.Operator, node.Left, node.Right)
	case *expr.Quantified:
		if node.Operator == expr.Equal && !node.IsAll {
			return a.analyzeAny(node)
		}
	case *expr.NullTest:
		return a.analyzeNullTest(node)
	case *expr.Like:
		if position, ok := a.findColumn(node.Operand); ok && !node.IgnoreCase && a.IsKnown(node.Pattern) && a.MayHavePrefix(node.Pattern) {
			return Predicate{kind: likePrefix, columns: []int{position}, operands: []operand{newOperand(node.Pattern, nil)}}
		}
	case *expr.Or:
		return a.analyzeDisjunction(node)
	}
	return Predicate{}
}

func (a Analyzer) findColumn(expression expr.Expr) (position int, ok bool) {
	column, ok := expression.(*expr.Column)
	if !ok {
		return 0, false
	}
	return a.Table.GetPosition(column.Slot)
}

// matchOperand matches a column of the table and a known value that a key of the column can express.
func (a Analyzer) matchOperand(column, value expr.Expr, valueType types.Type) (position int, result operand, ok bool) {
	position, ok = a.findColumn(column)
	if !ok || !a.IsKnown(value) {
		return 0, operand{}, false
	}
	keyType := a.Table.Columns[position].Type
	convert, ok := types.GetKeyConverter(valueType, keyType)
	result = newOperand(value, convert)
	result.hasSkippedKeys = types.HasSkippedKeys(valueType, keyType)
	return position, result, ok
}

func (a Analyzer) analyzeComparison(operator expr.CompareOperator, left, right []expr.Expr) Predicate {
	if _, ok := a.findColumn(left[0]); !ok {
		operator, left, right = operator.Commute(), right, left
	}
	result := Predicate{kind: inequality, operator: operator}
	if operator == expr.Equal {
		result.kind = equality
	}
	for i := range left {
		position, value, ok := a.matchOperand(left[i], right[i], right[i].Type())
		// Later fields cannot bound both keys that tie with an instant.
		if !ok || i > 0 && result.operands[i-1].hasSkippedKeys {
			result.isTruncated = true
			break
		}
		result.columns, result.operands = append(result.columns, position), append(result.operands, value)
	}
	if len(result.columns) == 0 || operator == expr.NotEqual {
		return Predicate{}
	}
	if result.kind == equality {
		result.operands = addSkippedKeys(result.operands, left[0].Type().Kind)
	}
	return result
}

// analyzeNotDistinct returns an equality whose operand also matches NULL.
func (a Analyzer) analyzeNotDistinct(operands []expr.Expr) Predicate {
	result := a.analyzeComparison(expr.Equal, operands[:1], operands[1:])
	if len(result.operands) != 1 {
		return Predicate{}
	}
	result.operands[0].matchesNull = true
	return result
}

func (a Analyzer) analyzeAny(node *expr.Quantified) Predicate {
	position, array, ok := a.matchOperand(node.Left, node.Array, node.Array.Type().Element())
	if !ok {
		return Predicate{}
	}
	result := Predicate{kind: equality, columns: []int{position}}
	var elements []expr.Expr
	if constructor, ok := node.Array.(*expr.ArrayConstructor); ok && expr.HasColumn(constructor) {
		elements = constructor.Elements
	} else {
		array.isArray = true
		result.operands = []operand{array}
	}
	result.extraValueCount = int(a.EstimateLength(node.Array)) - max(len(elements), 1)
	for _, element := range elements {
		value := newOperand(element, array.convert)
		value.hasSkippedKeys = array.hasSkippedKeys
		result.operands = append(result.operands, value)
	}
	result.operands = addSkippedKeys(result.operands, node.Left.Type().Kind)
	return result
}

func (a Analyzer) analyzeNullTest(node *expr.NullTest) Predicate {
	position, ok := a.findColumn(node.Operand)
	switch {
	case !ok:
		return Predicate{}
	case node.IsNegated:
		return Predicate{kind: notNull, columns: []int{position}}
	}
	null := newOperand(expr.NewConstant(types.Null, node.Operand.Type()), nil)
	null.matchesNull = true
	return Predicate{kind: equality, columns: []int{position}, operands: []operand{null}}
}

// analyzeDisjunction merges equalities on one column into a single predicate.
func (a Analyzer) analyzeDisjunction(node *expr.Or) Predicate {
	var branches [][]Predicate
	for _, term := range node.Terms {
		branches = appendBranches(branches, a.Analyze(expr.SplitConjunction(term)))
	}
	merged := Predicate{kind: equality, columns: branches[0][0].columns}
	for _, branch := range branches {
		if len(branch) != 1 || branch[0].kind != equality || branch[0].columns[0] != merged.columns[0] {
			return Predicate{kind: disjunction, branches: branches}
		}
		merged.operands = append(merged.operands, branch[0].operands...)
		merged.extraValueCount += branch[0].extraValueCount
	}
	return merged
}

// appendBranches appends a conjunction, multiplied out over its first short OR: a AND (b OR c) gives two branches.
func appendBranches(branches [][]Predicate, conjuncts []Predicate) [][]Predicate {
	index := slices.IndexFunc(conjuncts, func(p Predicate) bool { return p.kind == disjunction && len(p.branches) <= maxKeysetTermCount })
	if index < 0 {
		return append(branches, conjuncts)
	}
	for _, inner := range conjuncts[index].branches {
		branches = append(branches, slices.Concat(conjuncts[:index], inner, conjuncts[index+1:]))
	}
	return branches
}

// estimateValueCount returns the number of values of an equality.
func (p *Predicate) estimateValueCount() int { return len(p.operands) + p.extraValueCount }

// HasValuesFor reports whether the predicate limits the column at position to a list of values.
func (p *Predicate) HasValuesFor(position int) bool {
	return p.kind == equality && p.columns[0] == position
}
