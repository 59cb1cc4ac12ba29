package spill

import (
	"bytes"
	"math"
	"math/bits"
)

// mergeNode stands for the current record of one run. It has the two first prefixes of the key, which decide most comparisons.
type mergeNode struct{ high, low, runIndex uint64 }

// endedPrefix exceeds the prefix of every key.
const endedPrefix = math.MaxUint64

// merger is a tree of losers over sorted runs. Of equal keys, that of the earlier run is first.
type merger struct {
	readers []reader
	// nodes has the winner, and then the loser of each match.
	nodes []mergeNode
}

func newMerger(runs []*run, blockBytes int) *merger {
	m := &merger{readers: make([]reader, len(runs))}
	for i, source := range runs {
		m.readers[i] = reader{log: &source.log, end: source.log.sizeBytes, blockBytes: blockBytes}
	}
	return m
}

func (m *merger) readNode(runIndex uint64) (mergeNode, error) {
	r := &m.readers[runIndex]
	if hasRecord, err := r.advance(); !hasRecord {
		return mergeNode{high: endedPrefix, runIndex: runIndex}, err
	}
	node := mergeNode{high: getPrefix(r.key), runIndex: runIndex}
	if hasMoreBytes(node.high) {
		node.low = getPrefix(r.key[prefixKeyBytes:])
	}
	return node, nil
}

// replay moves candidate from the node at index toward the root, up to but excluding the node at endIndex, and returns the winner.
// It selects by masks, since a branch would be mispredicted in half of the matches.
func (m *merger) replay(candidate mergeNode, index, endIndex int) mergeNode {
	for nodes := m.nodes; index > endIndex; index >>= 1 {
		other := nodes[index]
		_, isLess := bits.Sub64(other.runIndex, candidate.runIndex, 0)
		if (other.high^candidate.high)|(other.low^candidate.low)|(other.low&0xff^(prefixKeyBytes+1)) == 0 {
			if order := bytes.Compare(m.readers[other.runIndex].key, m.readers[candidate.runIndex].key); order != 0 {
				isLess = uint64(order) >> 63
			}
		}
		_, isLess = bits.Sub64(other.low, candidate.low, isLess)
		_, isLess = bits.Sub64(other.high, candidate.high, isLess)
		high, low, runIndex := (other.high^candidate.high)&-isLess, (other.low^candidate.low)&-isLess, (other.runIndex^candidate.runIndex)&-isLess
		nodes[index] = mergeNode{other.high ^ high, other.low ^ low, other.runIndex ^ runIndex}
		candidate = mergeNode{candidate.high ^ high, candidate.low ^ low, candidate.runIndex ^ runIndex}
	}
	return candidate
}

// buildTree plays the matches below and at index, and returns their winner.
func (m *merger) buildTree(index int) (_ mergeNode, err error) {
	if index >= len(m.readers) {
		return m.readNode(uint64(index - len(m.readers)))
	}
	if m.nodes[index], err = m.buildTree(2 * index); err != nil {
		return mergeNode{}, err
	}
	right, err := m.buildTree(2*index + 1)
	return m.replay(right, index, index/2), err
}

// next returns the reader that has the next record, or nil.
func (m *merger) next() (_ *reader, err error) {
	var winner mergeNode
	if m.nodes == nil {
		m.nodes = make([]mergeNode, len(m.readers))
		winner, err = m.buildTree(1)
	} else {
		winner, err = m.readNode(m.nodes[0].runIndex)
		winner = m.replay(winner, (len(m.readers)+int(winner.runIndex))/2, 0)
	}
	m.nodes[0] = winner
	if winner.high == endedPrefix || err != nil {
		return nil, err
	}
	return &m.readers[winner.runIndex], nil
}
