package textsearch

import (
	"cmp"
	"math"
	"slices"
	"unsafe"
)

// hit is an occurrence of a lexeme, with the terms that match it.
type hit struct {
	position position
	terms    []*node
}

// The sizes of a hit and of one of its terms, in slices that can have twice the capacity.
const hitBytes, hitTermBytes = 2 * int(unsafe.Sizeof(hit{})), 2 * 8

// listHits returns the hits in the order of the document, or none after an error.
func (m *meter) listHits(v Vector, nodes []node) (hits []hit) {
	for lexeme, positions := range v.entries() {
		var terms []*node
		for index := range nodes {
			if term := &nodes[index]; term.matchesLexeme(lexeme) {
				terms = append(terms, term)
			}
		}
		if !m.countWork(len(nodes)+len(terms)*positions.getCount()) || len(terms) > 0 && !m.hold(hitTermBytes*len(terms)+hitBytes*positions.getCount()) {
			return nil
		}
		for index := range positions.getCount() {
			current := positions.get(index)
			if slices.ContainsFunc(terms, func(term *node) bool { return term.acceptsWeight(current) }) {
				hits = append(hits, hit{current, terms})
			}
		}
	}
	slices.SortStableFunc(hits, func(left, right hit) int {
		return cmp.Or(left.position.getWordNumber()-right.position.getWordNumber(), left.position.getWeight()-right.position.getWeight())
	})
	return hits
}

// excerpt is the termSource for some consecutive hits. It has the ascending word numbers of each node.
type excerpt [][]int

func (e excerpt) containsTerm(term *node) bool      { return len(e[term.index]) > 0 }
func (e excerpt) locateTerm(term *node) phraseMatch { return phraseMatch{wordNumbers: e[term.index]} }

// extendUntilMatch fills e with the hits from start in the direction step, and returns the index at which root first matches, or -1.
func (e excerpt) extendUntilMatch(root *node, hits []hit, start, step int, m *meter) (int, error) {
	for index := range e {
		e[index] = e[index][:0]
	}
	for index := start; 0 <= index && index < len(hits); index += step {
		current := hits[index].position
		for _, term := range hits[index].terms {
			if offset, isFound := slices.BinarySearch(e[term.index], current.getWordNumber()); !isFound && term.acceptsWeight(current) {
				if numbers := e[term.index]; len(numbers) == cap(numbers) && !m.hold(wordNumberBytes*(cap(numbers)+1)) {
					return index, m.err
				}
				e[term.index] = slices.Insert(e[term.index], offset, current.getWordNumber())
			}
		}
		if !m.countWork(len(e)*(1+(index-start)*step)) || m.evaluateNode(e, root) {
			return index, m.err
		}
	}
	return -1, m.err
}

// findCover returns the bounds of the first shortest run of hits that matches root. last is -1 if there is none.
func (e excerpt) findCover(root *node, hits []hit, m *meter) (first, last int, err error) {
	last, err = e.extendUntilMatch(root, hits, 0, 1, m)
	if err == nil {
		first, err = e.extendUntilMatch(root, hits, last, -1, m)
	}
	return first, last, err
}

// RankByCoverDensity implements ts_rank_cd.
func (r Ranking) RankByCoverDensity(v Vector, query Query) (float32, error) {
	m := &meter{budget: r.Budget}
	nodes := m.decodeNodes(query)
	hits := m.listHits(v, nodes)
	if len(hits) == 0 {
		return 0, m.err
	}
	var rank, coverCount, inverseDistanceSum, previousCenter float64
	for source := make(excerpt, len(nodes)); ; coverCount++ {
		first, last, err := source.findCover(&nodes[0], hits, m)
		if err != nil {
			return 0, err
		}
		if last < 0 {
			break
		}
		rank += r.rankCover(hits[first : last+1])
		center := float64(hits[first].position.getWordNumber()+hits[last].position.getWordNumber()) / 2
		if coverCount > 0 && center > previousCenter {
			inverseDistanceSum += 1 / (center - previousCenter)
		}
		previousCenter, hits = center, hits[first+1:]
	}
	if r.Normalization&byLogWordCount != 0 {
		rank /= math.Log(float64(v.countWords() + 1))
	}
	if r.Normalization&byWordCount != 0 {
		rank /= float64(v.countWords())
	}
	if r.Normalization&byCoverDistance != 0 && inverseDistanceSum > 0 {
		rank /= coverCount / inverseDistanceSum
	}
	if r.Normalization&byLexemeCount != 0 {
		rank /= float64(v.CountLexemes())
	}
	if r.Normalization&byLogLexemeCount != 0 {
		rank /= math.Log(float64(v.CountLexemes()+1)) / math.Ln2
	}
	if r.Normalization&byRankPlusOne != 0 {
		rank /= rank + 1
	}
	return float32(rank), nil
}

// rankCover divides the harmonic mean of the weights by one more than the number of other words in the cover.
func (r Ranking) rankCover(cover []hit) float64 {
	inverseWeightSum, gapCount := 0.0, len(cover)-1
	for _, current := range cover {
		inverseWeightSum += 1 / float64(r.Weights[current.position.getWeight()])
	}
	otherWordCount := cover[gapCount].position.getWordNumber() - cover[0].position.getWordNumber() - gapCount
	if otherWordCount < 0 {
		otherWordCount = gapCount / 2
	}
	return float64(len(cover)) / inverseWeightSum / float64(1+otherWordCount)
}
