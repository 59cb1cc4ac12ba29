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
func (v Vector) Matches(query Query, countWork WorkCounter) (bool, error) {
	root, search := query.decodeRoot(), vectorSearch{vector: v, countWork: countWork}
	isMatch := root != nil && evaluateNode(&search, root)
	return isMatch, search.err
}

// vectorSearch is the termSource for a whole document.
type vectorSearch struct {
	vector    Vector
	countWork WorkCounter
	// err is that of countWork. Once it is set, no term is found.
	err error
}

// findMatches yields the positions of each lexeme that term matches.
func (s *vectorSearch) findMatches(term *node) iter.Seq[positionList] {
	return func(yield func(positionList) bool) {
		if s.err == nil {
			s.err = s.countWork(len(s.vector))
		}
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
	}
	slices.Sort(wordNumbers)
	return phraseMatch{wordNumbers: slices.Compact(wordNumbers)}
}

func evaluateNode(source termSource, root *node) bool {
	switch root.operator {
	case Not:
		return !evaluateNode(source, root.right)
	case And:
		return evaluateNode(source, root.left) && evaluateNode(source, root.right)
	case Or:
		return evaluateNode(source, root.left) || evaluateNode(source, root.right)
	case FollowedBy:
		match := locateNode(source, root)
		return !match.isEmpty() && !match.lacksPositions
	}
	return source.containsTerm(root)
}

// locateNode evaluates a phrase or one of its operands. There, the operands of And and Or must start at the same word.
func locateNode(source termSource, root *node) phraseMatch {
	if root.operator == noOperator {
		return source.locateTerm(root)
	}
	if root.operator == Not {
		match := locateNode(source, root.right)
		match.isNegated = !match.isNegated
		return match
	}
	isDisjunction, left := root.operator == Or, locateNode(source, root.left)
	if left.isEmpty() && !isDisjunction {
		return phraseMatch{}
	}
	right := locateNode(source, root.right)
	switch {
	case right.isEmpty() && (left.isEmpty() || !isDisjunction):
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
