package mvcc

import (
	"bytes"
	"sort"

	"ordex/internal/store/storepb"
)

// isRun reports whether the intents stay out of the B-tree. They are sorted already, so a large
// prepare is searched where it is, and costs nothing per key to add or remove.
func (p *prepare) isRun() bool { return len(p.intents) > maxSmallWrites }

// search returns the number of intents below key.
func (p *prepare) search(key []byte) int {
	return sort.Search(len(p.intents), func(index int) bool { return bytes.Compare(p.intents[index].Key, key) >= 0 })
}

// scan visits the intents in [start, end), until visit returns false.
func (p *prepare) scan(start, end []byte, reverse bool, visit func(*intent) bool) {
	if bytes.Compare(end, p.intents[0].Key) <= 0 || bytes.Compare(p.intents[len(p.intents)-1].Key, start) < 0 {
		return
	}
	low, high := p.search(start), p.search(end)
	for step := range high - low {
		index := low + step
		if reverse {
			index = high - 1 - step
		}
		if !visit(&p.intents[index]) {
			return
		}
	}
}

// intersect visits each intent whose key is that of one of the ascending writes, with that write's index.
func (p *prepare) intersect(writes []storepb.Write, visit func(writeIndex int, found *intent)) {
	for left, right := 0, 0; left < len(writes) && right < len(p.intents); {
		writeKey, intentKey := writes[left].Key, p.intents[right].Key
		switch bytes.Compare(writeKey, intentKey) {
		case -1:
			left = gallop(left+1, len(writes), func(index int) bool { return bytes.Compare(writes[index].Key, intentKey) >= 0 })
		case 1:
			right = gallop(right+1, len(p.intents), func(index int) bool { return bytes.Compare(p.intents[index].Key, writeKey) >= 0 })
		default:
			visit(left, &p.intents[right])
			left, right = left+1, right+1
		}
	}
}

// gallop returns the first index in [low, high) that isReached, or high. It costs the logarithm of
// the distance from low.
func gallop(low, high int, isReached func(int) bool) int {
	step := 1
	for ; low+step <= high && !isReached(low+step-1); step *= 2 {
		low += step
	}
	return low + sort.Search(min(step-1, high-low), func(offset int) bool { return isReached(low + offset) })
}
