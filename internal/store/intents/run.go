package intents

import (
	"bytes"
	"encoding/binary"
	"sort"

	"ordex.invalid/ordex.git/internal/api/storepb"
)

// run holds the intents of a large prepare, outside the B-tree. They are sorted already, so they are
// searched in the request's bytes, and cost neither an insertion nor a pointer per key.
type run struct {
	// firstHead and lastHead are the getKeyHead of the least and the greatest key.
	firstHead, lastHead uint64

	owner    *Transaction
	sequence uint32
	packed   []byte
	// offsets has the start of each write in packed.
	offsets []uint32
	// generation is the number of the filter of recentWrites that holds the keys, or 0.
	generation uint64
}

// newRun returns the run of a request that has writeCount well-formed writes.
func newRun(request *storepb.PrepareRequest, writeCount int) *run {
	r := &run{sequence: request.Sequence, packed: request.Writes, offsets: make([]uint32, writeCount)}
	rest := r.packed
	for index := range r.offsets {
		r.offsets[index] = uint32(len(r.packed) - len(rest))
		_, rest, _ = storepb.NextWrite(rest)
	}
	r.firstHead, r.lastHead = getKeyHead(r.getKey(0)), getKeyHead(r.getKey(writeCount-1))
	return r
}

// getKeyHead returns the first 8 bytes of key, which keep its order.
func getKeyHead(key []byte) uint64 {
	var head [8]byte
	copy(head[:], key)
	return binary.BigEndian.Uint64(head[:])
}

// mayOverlap is false only if no key has a head in [firstHead, lastHead].
func (r *run) mayOverlap(firstHead, lastHead uint64) bool {
	return firstHead <= r.lastHead && r.firstHead <= lastHead
}

func (r *run) getWrite(index int) storepb.Write {
	write, _, _ := storepb.NextWrite(r.packed[r.offsets[index]:])
	return write
}

func (r *run) getKey(index int) []byte { return storepb.GetFirstKey(r.packed[r.offsets[index]:]) }

func (r *run) getIntent(index int) intent {
	return intent{Write: r.getWrite(index), owner: r.owner, sequence: r.sequence}
}

// search returns the number of intents below key.
func (r *run) search(key []byte) int {
	return sort.Search(len(r.offsets), func(index int) bool { return bytes.Compare(r.getKey(index), key) >= 0 })
}

// scan visits the intents in [start, end), until visit returns false.
func (r *run) scan(start, end []byte, reverse bool, visit func(intent) bool) {
	if bytes.Compare(end, r.getKey(0)) <= 0 || bytes.Compare(r.getKey(len(r.offsets)-1), start) < 0 {
		return
	}
	low, high := r.search(start), r.search(end)
	for step := range high - low {
		index := low + step
		if reverse {
			index = high - 1 - step
		}
		if !visit(r.getIntent(index)) {
			return
		}
	}
}

// intersect visits each intent whose key is that of one of the candidates, which are ascending indexes
// into writes, with that index.
func (r *run) intersect(writes []storepb.Write, candidates []int, visit func(writeIndex int, found intent)) {
	for left, right := 0, 0; left < len(candidates) && right < len(r.offsets); {
		writeKey, intentKey := writes[candidates[left]].Key, r.getKey(right)
		switch bytes.Compare(writeKey, intentKey) {
		case -1:
			left = gallop(left+1, len(candidates), func(index int) bool { return bytes.Compare(writes[candidates[index]].Key, intentKey) >= 0 })
		case 1:
			right = gallop(right+1, len(r.offsets), func(index int) bool { return bytes.Compare(r.getKey(index), writeKey) >= 0 })
		default:
			visit(candidates[left], r.getIntent(right))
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
