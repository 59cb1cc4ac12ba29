package textsearch

import (
	"cmp"
	"math"
	"slices"
)

// hit is an occurrence of a lexeme, with the terms that match it.
type hit struct {
	position position
	terms    []*node
}

// listHits returns the hits in the order of the document.
func (v Vector) listHits(nodes []node, countWork WorkCounter) (hits []hit, _ error) {
	for lexeme, positions := range v.entries() {
		if err := countWork(len(nodes)); err != nil {
			return nil, err
		}
		var terms []*node
		for index := range nodes {
			if term := &nodes[index]; term.matchesLexeme(lexeme) {
				terms = append(terms, term)
			}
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
	return hits, nil
}

// excerpt is the termSource for some consecutive hits. It has the ascending word numbers of each node.
type excerpt [][]int

func (e excerpt) containsTerm(term *node) bool      { return len(e[term.index]) > 0 }
func (e excerpt) locateTerm(term *node) phraseMatch { return phraseMatch{wordNumbers: e[term.index]} }

// extendUntilMatch fills e with the hits from start in the direction step, and returns the index at which root first matches, or -1.
func (e excerpt) extendUntilMatch(root *node, hits []hit, start, step int, countWork WorkCounter) (int, error) {
	for index := range e {
		e[index] = e[index][:0]
	}
	for index := start; 0 <= index && index < len(hits); index += step {
		current := hits[index].position
		for _, term := range hits[index].terms {
			if offset, isFound := slices.BinarySearch(e[term.index], current.getWordNumber()); !isFound && term.acceptsWeight(current) {
				e[term.index] = slices.Insert(e[term.index], offset, current.getWordNumber())
			}
		}
		if err := countWork(len(e) * (1 + (index-start)*step)); err != nil || evaluateNode(e, root) {
			return index, err
		}
	}
	return -1, nil
}

// findCover returns the bounds of the first shortest run of hits that matches root. last is -1 if there is none.
func (e excerpt) findCover(root *node, hits []hit, countWork WorkCounter) (first, last int, err error) {
	last, err = e.extendUntilMatch(root, hits, 0, 1, countWork)
	if err == nil {
		first, err = e.extendUntilMatch(root, hits, last, -1, countWork)
	}
	return first, last, err
}

// RankByCoverDensity implements ts_rank_cd.
func (r Ranking) RankByCoverDensity(v Vector, query Query) (float32, error) {
	nodes := query.decodeNodes()
	hits, err := v.listHits(nodes, r.CountWork)
	if len(hits) == 0 {
		return 0, err
	}
	var rank, coverCount, inverseDistanceSum, previousCenter float64
	for source := make(excerpt, len(nodes)); ; coverCount++ {
		first, last, err := source.findCover(&nodes[0], hits, r.CountWork)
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
