package textsearch

import (
	"iter"
	"math"
	"slices"
)

// termSource finds the terms of a query in a document.
type termSource interface {
	containsTerm(term *node) bool
	locateTerm(term *node) phraseMatch
}

// phraseMatch says where an operand of FollowedBy matches.
type phraseMatch struct {
	// wordNumbers ascend, and are those at which a match ends or, if isNegated, those at which none does.
	wordNumbers []int
	isNegated   bool
	// width is the distance from the first word of a match to its last.
	width int
	// lacksPositions reports that the result depends on a lexeme without positions, so that the phrase does not match.
	lacksPositions bool
}

func (m phraseMatch) isEmpty() bool {
	return len(m.wordNumbers) == 0 && !m.isNegated && !m.lacksPositions
}

// Matches implements the operator @@. An empty query matches nothing.
func (v Vector) Matches(query Query, budget Budget) (bool, error) {
	search := vectorSearch{vector: v, meter: meter{budget: budget}}
	nodes := search.decodeNodes(query)
	isMatch := len(nodes) > 0 && search.evaluateNode(&search, &nodes[0])
	return isMatch, search.err
}

// vectorSearch is the termSource for a whole document.
type vectorSearch struct {
	vector Vector
	meter
}

// findMatches yields the positions of each lexeme that term matches.
func (s *vectorSearch) findMatches(term *node) iter.Seq[positionList] {
	return func(yield func(positionList) bool) {
		s.countWork(len(s.vector))
		for lexeme, positions := range s.vector.entries() {
			if s.err != nil || lexeme >= term.lexeme && (!term.matchesLexeme(lexeme) || !yield(positions)) {
				return
			}
		}
	}
}

func (s *vectorSearch) containsTerm(term *node) bool {
	for positions := range s.findMatches(term) {
		if positions == "" {
			return true
		}
		for index := range positions.getCount() {
			if term.acceptsWeight(positions.get(index)) {
				return true
			}
		}
	}
	return false
}

func (s *vectorSearch) locateTerm(term *node) phraseMatch {
	var wordNumbers []int
	for positions := range s.findMatches(term) {
		if positions == "" {
			return phraseMatch{lacksPositions: true}
		}
		for index := range positions.getCount() {
			if current := positions.get(index); term.acceptsWeight(current) {
				wordNumbers = append(wordNumbers, current.getWordNumber())
			}
		}
		// The lexemes with a prefix can have each number many times.
		if len(wordNumbers) > 2*maxWordNumber {
			wordNumbers = sortDistinct(wordNumbers)
		}
	}
	return phraseMatch{wordNumbers: sortDistinct(wordNumbers)}
}

func sortDistinct(numbers []int) []int {
	slices.Sort(numbers)
	return slices.Compact(numbers)
}

func (m *meter) evaluateNode(source termSource, root *node) bool {
	switch root.operator {
	case Not:
		return !m.evaluateNode(source, root.right)
	case And:
		return m.evaluateNode(source, root.left) && m.evaluateNode(source, root.right)
	case Or:
		return m.evaluateNode(source, root.left) || m.evaluateNode(source, root.right)
	case FollowedBy:
		match := m.locateNode(source, root)
		return !match.isEmpty() && !match.lacksPositions
	}
	return source.containsTerm(root)
}

// locateNode evaluates a phrase or one of its operands. There, the operands of And and Or must start at the same word.
func (m *meter) locateNode(source termSource, root *node) phraseMatch {
	if root.operator == noOperator {
		return source.locateTerm(root)
	}
	if root.operator == Not {
		match := m.locateNode(source, root.right)
		match.isNegated = !match.isNegated
		return match
	}
	// The first result is held during the second evaluation. With the larger operand first, at most 15 are held at once.
	var left, right phraseMatch
	first, second, firstNode, secondNode := &left, &right, root.left, root.right
	if root.right.nodeCount > root.left.nodeCount {
		first, second, firstNode, secondNode = &right, &left, root.right, root.left
	}
	isDisjunction := root.operator == Or
	*first = m.locateNode(source, firstNode)
	defer m.release(cap(first.wordNumbers) * wordNumberBytes)
	if !m.hold(cap(first.wordNumbers)*wordNumberBytes) || first.isEmpty() && !isDisjunction {
		return phraseMatch{}
	}
	*second = m.locateNode(source, secondNode)
	switch {
	case second.isEmpty() && (first.isEmpty() || !isDisjunction):
		return phraseMatch{}
	case left.lacksPositions || right.lacksPositions:
		return phraseMatch{lacksPositions: true}
	case left.isEmpty():
		return right
	case right.isEmpty():
		return left
	}
	if root.operator == FollowedBy {
		right.width += left.width + int(root.distance)
	}
	// Matches of different widths end at different words, so a union can have far more numbers than the document has words.
	numberCount := len(left.wordNumbers) + len(right.wordNumbers)
	mergeBytes := (cap(second.wordNumbers) + 2*numberCount) * wordNumberBytes
	defer m.release(mergeBytes)
	if !m.hold(mergeBytes) || !m.countWork(wordNumberBytes*numberCount) {
		return phraseMatch{}
	}
	return mergeMatches(left, right, isDisjunction)
}

// mergeMatches returns the union or the intersection of two matches, after it has extended the narrower one at its end.
func mergeMatches(left, right phraseMatch, isUnion bool) phraseMatch {
	combine := func(isInLeft, isInRight bool) bool {
		return isInLeft && isInRight || isUnion && (isInLeft || isInRight)
	}
	result := phraseMatch{width: max(left.width, right.width), isNegated: combine(left.isNegated, right.isNegated)}
	peekEnd := func(match *phraseMatch) int {
		if len(match.wordNumbers) == 0 {
			return math.MaxInt
		}
		return match.wordNumbers[0] + result.width - match.width
	}
	for len(left.wordNumbers)+len(right.wordNumbers) > 0 {
		leftEnd, rightEnd := peekEnd(&left), peekEnd(&right)
		end := min(leftEnd, rightEnd)
		if combine(leftEnd == end != left.isNegated, rightEnd == end != right.isNegated) != result.isNegated {
			result.wordNumbers = append(result.wordNumbers, end)
		}
		if leftEnd == end {
			left.wordNumbers = left.wordNumbers[1:]
		}
		if rightEnd == end {
			right.wordNumbers = right.wordNumbers[1:]
		}
	}
	return result
}
