package segment

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"
)

// Text is compressed as in the FSST paper: each code byte stands for a symbol of 1 to 8 bytes, and
// escapeCode precedes a literal byte. A field therefore decodes without its neighbors.
const (
	escapeCode         = 255
	maxSymbolLength    = 8
	trainingRoundCount = 8
	// singleByteGain exceeds 1 because a byte without a symbol costs an escape.
	singleByteGain = 4

	mediumSymbolLength = 3
	longSymbolLength   = 6
	slotBits           = 10
)

// symbolTable is the part that a reader keeps in memory. Words are little-endian.
type symbolTable struct {
	words   [256]uint64
	lengths [256]uint8
}

func (t *symbolTable) appendDecoded(buffer, codes []byte) []byte {
	// Decoding in parts bounds the capacity that is reserved for the worst case.
	const partLength = 512
	for index := 0; index < len(codes); {
		end := min(len(codes), index+partLength)
		length := len(buffer)
		buffer = slices.Grow(buffer, (end-index)*maxSymbolLength)
		buffer = buffer[:cap(buffer)]
		for ; index < end; index++ {
			if code := codes[index]; code != escapeCode {
				binary.LittleEndian.PutUint64(buffer[length:length+8], t.words[code])
				length += int(t.lengths[code])
			} else if index+1 < len(codes) {
				index++
				buffer[length] = codes[index]
				length++
			}
		}
		buffer = buffer[:length]
	}
	return buffer
}

// trimPartialEscape removes a final escapeCode whose literal is missing from codes.
func trimPartialEscape(codes []byte) []byte {
	index := 0
	for ; index < len(codes); index++ {
		if codes[index] == escapeCode {
			index++
		}
	}
	if index > len(codes) {
		return codes[:len(codes)-1]
	}
	return codes
}

type symbol struct {
	word   uint64
	length int
}

// symbolEncoder finds the longest symbol that a text starts with, by three independent lookups and no
// branch. A symbol whose slot is taken is left out of the table.
type symbolEncoder struct {
	// longSlots has the symbols from longSymbolLength, and mediumSlots the others from mediumSymbolLength,
	// each by a hash of that many bytes.
	longSlots, mediumSlots symbolSlots
	// pairMatches has the longest symbol of at most two bytes.
	pairMatches [1 << 16]symbolMatch
	byteMatches [256]symbolMatch
	symbolTable
}

// symbolMatch has a code in its high byte, and in its low byte the length of the text that the code stands for.
type symbolMatch uint16

// symbolSlots is a hash table. Slot i matches the words w for which w&masks[i] == words[i].
type symbolSlots struct {
	words, masks [1 << slotBits]uint64
	matches      [1 << slotBits]symbolMatch
}

// The multipliers of the hashes, whose zero bits drop all but the first bytes of a word.
const (
	mediumMultiplier = (goldenRatio>>(64-8*mediumSymbolLength) | 1) << (64 - 8*mediumSymbolLength)
	longMultiplier   = (goldenRatio>>(64-8*longSymbolLength) | 1) << (64 - 8*longSymbolLength)
)

// setSymbols takes the first symbols that fit.
func (e *symbolEncoder) setSymbols(symbols []symbol) {
	e.symbolTable = symbolTable{}
	e.longSlots = symbolSlots{}
	for index := range e.longSlots.words {
		e.longSlots.words[index] = 1
		e.byteMatches[uint8(index)] = escapeCode<<8 | 1
	}
	e.mediumSlots = e.longSlots
	clear(e.pairMatches[:])
	for code := 0; code < escapeCode && len(symbols) > 0; symbols = symbols[1:] {
		s := symbols[0]
		if e.addMatch(s, symbolMatch(code<<8|s.length)) {
			e.words[code], e.lengths[code] = s.word, uint8(s.length)
			code++
		}
	}
	for pair, match := range e.pairMatches[:] {
		if match == 0 {
			e.pairMatches[pair] = e.byteMatches[uint8(pair)]
		}
	}
}

func (e *symbolEncoder) addMatch(s symbol, match symbolMatch) (isAdded bool) {
	switch {
	case s.length >= longSymbolLength:
		return e.longSlots.addMatch(s, longMultiplier, match)
	case s.length >= mediumSymbolLength:
		return e.mediumSlots.addMatch(s, mediumMultiplier, match)
	case s.length == 2:
		e.pairMatches[s.word] = match
	default:
		e.byteMatches[s.word] = match
	}
	return true
}

func (t *symbolSlots) addMatch(s symbol, multiplier uint64, match symbolMatch) (isAdded bool) {
	slot := s.word * multiplier >> (64 - slotBits)
	if t.masks[slot] != 0 {
		return false
	}
	t.words[slot], t.masks[slot] = s.word, getMask(8*uint(s.length))
	t.matches[slot] = match
	return true
}

// extendMatch returns the match of a symbol that word starts with, and otherwise shorter. The compiler would turn
// a condition into a branch here.
func (t *symbolSlots) extendMatch(shorter, word, multiplier uint64) uint64 {
	slot := word * multiplier >> (64 - slotBits)
	_, isMismatch := bits.Sub64(0, word&t.masks[slot]^t.words[slot], 0)
	longer := uint64(t.matches[slot])
	return longer ^ (longer^shorter)&-isMismatch
}

// appendEncoded requires 8 bytes of capacity after the end of text.
func (e *symbolEncoder) appendEncoded(buffer, text []byte) []byte {
	length := len(buffer)
	buffer = slices.Grow(buffer, 2*len(text))
	for offset := 0; offset < len(text); {
		word := binary.LittleEndian.Uint64(text[offset : offset+8 : offset+8])
		mediumMatch := e.mediumSlots.extendMatch(uint64(e.pairMatches[uint16(word)]), word, mediumMultiplier)
		match := e.longSlots.extendMatch(mediumMatch, word, longMultiplier)
		if restLength := len(text) - offset; int(uint8(match)) > restLength {
			switch {
			case int(uint8(mediumMatch)) <= restLength:
				match = mediumMatch
			case restLength > 1:
				match = uint64(e.pairMatches[uint16(word)])
			default:
				match = uint64(e.byteMatches[uint8(word)])
			}
		}
		offset += int(uint8(match))
		code := match >> 8
		binary.LittleEndian.PutUint16(buffer[length:length+2:length+2], uint16(word<<8|code))
		length += int(code+1)>>8 + 1 // The literal counts only after escapeCode.
	}
	return buffer[:length]
}

// trainSymbols encodes samples repeatedly. After each round it keeps the symbols, and the concatenations
// of adjacent symbols, that cover the most bytes.
func trainSymbols(samples [][]byte) *symbolEncoder {
	encoder, gains := &symbolEncoder{}, map[symbol]int{}
	encoder.setSymbols(nil)
	var codes []byte
	for round := range trainingRoundCount {
		clear(gains)
		for _, text := range samples {
			codes = encoder.appendEncoded(codes[:0], text)
			for index, previous := 0, (symbol{}); index < len(codes); index++ {
				current := symbol{encoder.words[codes[index]], int(encoder.lengths[codes[index]])}
				if codes[index] == escapeCode {
					index++
					current = symbol{uint64(codes[index]), 1}
				}
				if current.length == 1 {
					gains[current] += singleByteGain
				} else {
					gains[current] += current.length
				}
				if previous.length > 0 && previous.length < maxSymbolLength && round < trainingRoundCount-1 {
					length := min(previous.length+current.length, maxSymbolLength)
					gains[symbol{previous.word | current.word<<(8*previous.length), length}] += length
				}
				previous = current
			}
		}
		encoder.setSymbols(selectSymbols(gains))
	}
	return encoder
}

func selectSymbols(gains map[symbol]int) (symbols []symbol) {
	type candidate struct {
		symbol
		gain int
	}
	var candidates []candidate
	for s, gain := range gains {
		if gain > 2*s.length {
			candidates = append(candidates, candidate{s, gain})
		}
	}
	slices.SortFunc(candidates, func(a, b candidate) int {
		return cmp.Or(b.gain-a.gain, cmp.Compare(a.word, b.word), a.length-b.length)
	})
	for _, c := range candidates {
		symbols = append(symbols, c.symbol)
	}
	return symbols
}
