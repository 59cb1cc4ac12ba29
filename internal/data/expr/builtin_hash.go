package expr

import (
	"encoding/binary"
	"math/bits"

	"ordex.invalid/ordex.git/internal/data/types"
)

func (r registry) addHashFunctions() {
	r.add("hashtext", types.Int4, func(_ *Context, values arguments) (types.Datum, error) {
		return types.NewInt(int64(int32(hashBytes(values[0].Bytes(), 0)))), nil
	}, types.Text)
	r.add("hashtextextended", types.Int8, func(_ *Context, values arguments) (types.Datum, error) {
		return types.NewInt(int64(hashBytes(values[0].Bytes(), uint64(values[1].Int())))), nil
	}, types.Text, types.Int8)
}

// hashBytes is PostgreSQL's variant of Jenkins' lookup3 on a little-endian machine. Applications derive the keys of
// advisory locks and shards from it, so the values must be the same.
func hashBytes(data []byte, seed uint64) uint64 {
	const blockBytes, initialValue = 12, 0x9e3779b9 + 3923095
	start := initialValue + uint32(len(data))
	state := hashState{start, start, start}
	if seed != 0 {
		state[0] += uint32(seed >> 32)
		state[1] += uint32(seed)
		state.mixWords()
	}
	for ; len(data) >= blockBytes; data = data[blockBytes:] {
		state.addBlock(data)
		state.mixWords()
	}
	// The last block leaves the low byte of its third word empty.
	var last [blockBytes]byte
	copiedBytes := copy(last[:8], data)
	copy(last[9:], data[copiedBytes:])
	state.addBlock(last[:])
	state.finalizeWords()
	return uint64(state[1])<<32 | uint64(state[2])
}

type hashState [3]uint32

func (s *hashState) addBlock(block []byte) {
	for i := range s {
		s[i] += binary.LittleEndian.Uint32(block[4*i:])
	}
}

func (s *hashState) mixWords() {
	a, b, c := s[0], s[1], s[2]
	for _, rotation := range [...]int{4, 6, 8, 16, 19, 4} {
		a, b, c = b, c+b, (a-c)^bits.RotateLeft32(c, rotation)
	}
	*s = hashState{a, b, c}
}

func (s *hashState) finalizeWords() {
	for step, rotation := range [...]int{14, 11, 25, 16, 4, 14, 24} {
		target, source := &s[(step+2)%3], s[(step+1)%3]
		*target = (*target ^ source) - bits.RotateLeft32(source, rotation)
	}
}
