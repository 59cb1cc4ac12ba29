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
	longSymbolLength   = 5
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
	symbolTable
	// longSlots has the symbols from longSymbolLength, and mediumSlots the others from mediumSymbolLength,
	// each by a hash of that many bytes.
	longSlots, mediumSlots [1 << slotBits]symbolSlot
	// pairMatches has the longest symbol of at most two bytes.
	pairMatches [1 << 16]symbolMatch
	byteMatches [256]symbolMatch
}

// symbolMatch is a code, and in its high byte the length of the text that the code stands for.
type symbolMatch uint16

// symbolSlot matches the words w for which w&mask == word.
type symbolSlot struct {
	word, mask uint64
	match      symbolMatch
}

func hashSymbol(word uint64, length int) uint64 {
	return word << (64 - 8*length) >> 8 * goldenRatio >> (64 - slotBits)
}

// setSymbols takes the first symbols that fit.
func (e *symbolEncoder) setSymbols(symbols []symbol) {
	e.symbolTable = symbolTable{}
	emptySlot := symbolSlot{word: 1}
	for index := range e.longSlots {
		e.longSlots[index], e.mediumSlots[index] = emptySlot, emptySlot
		e.byteMatches[uint8(index)] = 1<<8 | escapeCode
	}
	clear(e.pairMatches[:])
	for code := 0; code < escapeCode && len(symbols) > 0; symbols = symbols[1:] {
		s := symbols[0]
		if e.addMatch(s, symbolMatch(s.length<<8|code)) {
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
	slot := &e.longSlots[hashSymbol(s.word, longSymbolLength)]
	switch {
	case s.length == 1:
		e.byteMatches[s.word] = match
		return true
	case s.length == 2:
		e.pairMatches[s.word] = match
		return true
	case s.length < longSymbolLength:
		slot = &e.mediumSlots[hashSymbol(s.word, mediumSymbolLength)]
	}
	if slot.mask != 0 {
		return false
	}
	*slot = symbolSlot{s.word, getMask(8 * uint(s.length)), match}
	return true
}

// appendEncoded requires 8 bytes of capacity after the end of text.
func (e *symbolEncoder) appendEncoded(buffer, text []byte) []byte {
	length := len(buffer)
	buffer = slices.Grow(buffer, 2*len(text))
	for offset := 0; offset < len(text); {
		word := binary.LittleEndian.Uint64(text[offset : offset+8])
		// A match above maxMatch is longer than the rest of the text.
		maxMatch := uint64(len(text)-offset)<<8 | 0xff
		match, byteMatch := uint64(e.pairMatches[uint16(word)]), uint64(e.byteMatches[uint8(word)])
		match ^= (match ^ byteMatch) & getSignMask(maxMatch-match)
		match = e.mediumSlots[hashSymbol(word, mediumSymbolLength)].extendMatch(match, word, maxMatch)
		match = e.longSlots[hashSymbol(word, longSymbolLength)].extendMatch(match, word, maxMatch)
		binary.LittleEndian.PutUint16(buffer[length:length+2], uint16(word<<8|match&0xff))
		length += int(match&0xff+1)>>8 + 1 // The literal counts only after escapeCode.
		offset += int(match >> 8)
	}
	return buffer[:length]
}

// extendMatch returns the match of s if word starts with its symbol, and otherwise shorter.
func (s *symbolSlot) extendMatch(shorter, word, maxMatch uint64) uint64 {
	_, isMatch := bits.Sub64(word&s.mask^s.word|(maxMatch-uint64(s.match))>>63, 1, 0)
	return shorter ^ (shorter^uint64(s.match))&-isMatch
}

func getSignMask(value uint64) uint64 { return uint64(int64(value) >> 63) }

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
