package textsearch

import (
	"cmp"
	"math"
	"slices"
	"strings"
)

// Ranking has the options of ts_rank and ts_rank_cd. Both round where PostgreSQL does, so that they break the same ties.
type Ranking struct {
	// Weights has the value of each weight from D to A, between 0 and 1.
	Weights [len(weightLetters)]float32
	// Normalization has a bit for each divisor of the rank.
	Normalization int
	Budget        Budget
}

// DefaultWeights apply if a call has none.
var DefaultWeights = [len(weightLetters)]float32{0.1, 0.2, 0.4, 1}

// The bits of Ranking.Normalization.
const (
	byLogWordCount = 1 << iota
	byWordCount
	byCoverDistance
	byLexemeCount
	byLogLexemeCount
	byRankPlusOne
)

// unknownPosition stands in for the positions of a lexeme that has none.
const unknownPosition positionList = "\x3f\xff"

func (v Vector) countWords() (wordCount int) {
	for _, positions := range v.entries() {
		wordCount += max(positions.getCount(), 1)
	}
	return wordCount
}

// RankByFrequency implements ts_rank.
func (r Ranking) RankByFrequency(v Vector, query Query) (rank float32, err error) {
	search := &vectorSearch{vector: v, meter: meter{budget: r.Budget}}
	nodes := search.decodeNodes(query)
	if len(nodes) == 0 || v.CountLexemes() == 0 {
		return 0, search.err
	}
	isConjunction := nodes[0].operator == And || nodes[0].operator == FollowedBy
	terms := slices.DeleteFunc(nodes, func(candidate node) bool { return candidate.operator != noOperator })
	slices.SortStableFunc(terms, func(left, right node) int { return strings.Compare(left.lexeme, right.lexeme) })
	terms = slices.CompactFunc(terms, func(left, right node) bool { return left.lexeme == right.lexeme })
	if isConjunction && len(terms) > 1 {
		rank, err = r.rankPairs(search, terms)
	} else {
		rank = r.rankOccurrences(search, terms)
	}
	if r.Normalization&byLogWordCount != 0 {
		rank = float32(float64(rank) / (math.Log(float64(v.countWords()+1)) / math.Ln2))
	}
	if r.Normalization&byWordCount != 0 {
		rank /= float32(v.countWords())
	}
	if r.Normalization&byLexemeCount != 0 {
		rank /= float32(v.CountLexemes())
	}
	if r.Normalization&byLogLexemeCount != 0 {
		rank = float32(float64(rank) / (math.Log(float64(v.CountLexemes()+1)) / math.Ln2))
	}
	if r.Normalization&byRankPlusOne != 0 {
		rank /= rank + 1
	}
	return rank, cmp.Or(err, search.err)
}

// rankOccurrences divides the weight of the nth occurrence of a lexeme by n², except for its greatest weight.
func (r Ranking) rankOccurrences(search *vectorSearch, terms []node) (rank float32) {
	const inverseSquareSum = 1.64493406685
	for termIndex := range terms {
		for positions := range search.findMatches(&terms[termIndex]) {
			if positions == "" {
				positions = unknownPosition
			}
			var sum, maxWeight, maxWeightShare float32
			for index := range positions.getCount() {
				weight := r.Weights[positions.get(index).getWeight()]
				share := weight / float32((index+1)*(index+1))
				sum += share
				if weight > maxWeight {
					maxWeight, maxWeightShare = weight, share
				}
			}
			rank = float32(float64(rank) + float64(maxWeight+sum-maxWeightShare)/inverseSquareSum)
		}
	}
	return rank / float32(len(terms))
}

// rankPairs combines the proximities of all pairs of occurrences of different terms, as independent probabilities.
func (r Ranking) rankPairs(search *vectorSearch, terms []node) (float32, error) {
	const rankWithoutPairs, unitsPerPair = 1e-20, 16
	rank := float32(-1)
	// earlierLists has the positions of the last lexeme that each earlier term matched.
	var earlierLists []positionList
	for termIndex := range terms {
		earlierCount := len(earlierLists)
		for positions := range search.findMatches(&terms[termIndex]) {
			for _, earlier := range earlierLists[:earlierCount] {
				if err := r.Budget.CountWork(unitsPerPair * (1 + positions.getCount()*earlier.getCount())); err != nil {
					return 0, err
				}
				rank = r.addPairs(rank, positions, earlier)
			}
			earlierLists = append(earlierLists[:earlierCount], positions)
		}
	}
	if rank < 0 {
		return rankWithoutPairs, nil
	}
	return rank, nil
}

// addPairs takes a negative rank if there was no pair yet.
func (r Ranking) addPairs(rank float32, left, right positionList) float32 {
	lacksPositions := left == "" || right == ""
	if left == "" {
		left = unknownPosition
	}
	if right == "" {
		right = unknownPosition
	}
	for pair := range left.getCount() * right.getCount() {
		first, second := left.get(pair/right.getCount()), right.get(pair%right.getCount())
		distance := math.Abs(float64(first.getWordNumber() - second.getWordNumber()))
		if distance == 0 && !lacksPositions {
			continue
		}
		proximity := float32(1e-30)
		if 0 < distance && distance <= 100 {
			proximity = float32(1 / (1.005 + 0.05*math.Exp(distance/1.5-2)))
		}
		score := float32(math.Sqrt(float64(r.Weights[first.getWeight()] * r.Weights[second.getWeight()] * proximity)))
		if rank >= 0 {
			score = float32(1 - (1-float64(rank))*(1-float64(score)))
		}
		rank = score
	}
	return rank
}
