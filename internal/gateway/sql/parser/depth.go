package parser

// depthEstimator bounds the height of a syntax tree from its tokens, up to a small factor.
//
// Left-associative rules nest without using the parser's stack, so parentheses alone do not give the
// height: a + b + c is as high as it has operators, on top of its highest operand. Lists, AND and OR are flat.
//
// Any keyword can be a column label, and JOIN also a function or type name. So only a reserved word ends an
// operand, which it does as a label too, and a CASE is closed by any token that cannot be directly inside one.
type depthEstimator struct {
	// level is the innermost open parenthesis or CASE, or the statement. outer has those around it.
	level nestingLevel
	outer []nestingLevel
}

// messagesPerLevel is the height that an operator or a join adds to the tree. A set operation adds only one message.
const messagesPerLevel = 2

type nestingLevel struct {
	// operatorCount and childHeight describe the current operand of a list, AND or OR.
	operatorCount, childHeight int32
	// operandHeight is the height of the highest finished operand.
	operandHeight int32
	// innerHeight is the height of the highest closed level inside this one.
	innerHeight int32
	// chainLength counts joins and set operations, which nest across operands, in messages of the tree.
	chainLength int32
	isCase      bool
	// isInBetween is set from BETWEEN to its AND, which does not end the operand.
	isInBetween bool
}

func (d *depthEstimator) reset() depthEstimator { return depthEstimator{outer: d.outer[:0]} }

func (l *nestingLevel) getHeight() int32 {
	return (l.chainLength+1)/messagesPerLevel + max(l.operandHeight, l.operatorCount+l.childHeight)
}

func (d *depthEstimator) getHeight() int { return len(d.outer) + int(d.level.getHeight()) }

func (d *depthEstimator) addOperator() { d.level.operatorCount++ }

func (d *depthEstimator) endOperand() {
	level := &d.level
	level.operandHeight = max(level.operandHeight, level.operatorCount+level.childHeight)
	level.operatorCount, level.childHeight = 0, 0
}

func (d *depthEstimator) endStatement() {
	if len(d.outer) == 0 {
		d.level = nestingLevel{}
	}
}

func (d *depthEstimator) openLevel(isCase bool) {
	d.outer, d.level = append(d.outer, d.level), nestingLevel{isCase: isCase}
}

func (d *depthEstimator) closeLevel() {
	if last := len(d.outer) - 1; last >= 0 {
		// The parentheses that FormatExpression puts around an operation add nothing to its height.
		height := max(d.level.getHeight(), d.level.innerHeight+1)
		d.level, d.outer = d.outer[last], d.outer[:last]
		d.level.childHeight = max(d.level.childHeight, height)
		d.level.innerHeight = max(d.level.innerHeight, height)
	}
}

// closeCases closes the levels that a column label "case" has opened.
func (d *depthEstimator) closeCases() {
	for d.level.isCase {
		d.closeLevel()
	}
}

const maxKeywordLength = len("intersect")

// applyKeyword accounts for a word in lower case.
func (d *depthEstimator) applyKeyword(word []byte) {
	switch string(word) {
	case "and":
		if !d.level.isInBetween {
			d.endOperand()
		}
		d.level.isInBetween = false
	case "or", "when", "then", "else", "on":
		d.endOperand()
	case "case":
		d.openLevel(true)
	case "end":
		if d.level.isCase {
			d.closeLevel()
		}
	case "join":
		d.level.chainLength += messagesPerLevel
	case "union", "intersect", "except":
		d.closeCases()
		d.level.chainLength++
		d.endOperand()
	case "between":
		d.level.isInBetween = true
		d.addOperator()
	case "not", "is", "isnull", "notnull", "in", "like", "ilike", "similar", "collate", "at", "operator":
		d.addOperator()
	}
}
