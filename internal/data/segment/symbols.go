package segment

import (
	"cmp"
	"encoding/binary"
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

// symbolEncoder finds the longest symbol that a text starts with.
type symbolEncoder struct {
	symbolTable
	// pairCodes and nextCodes link the symbols that share their first two bytes, longest first. escapeCode ends a list.
	pairCodes [1 << 16]uint8
	nextCodes [256]uint8
	byteCodes [256]uint8
}

func (e *symbolEncoder) setSymbols(symbols []symbol) {
	e.symbolTable = symbolTable{}
	for index := range e.pairCodes {
		e.pairCodes[index], e.byteCodes[uint8(index)] = escapeCode, escapeCode
	}
	slices.SortStableFunc(symbols, func(a, b symbol) int { return a.length - b.length })
	for code, s := range symbols {
		e.words[code], e.lengths[code] = s.word, uint8(s.length)
		if s.length == 1 {
			e.byteCodes[uint8(s.word)] = uint8(code)
		} else {
			e.nextCodes[code], e.pairCodes[uint16(s.word)] = e.pairCodes[uint16(s.word)], uint8(code)
		}
	}
}

// matchSymbol requires a capacity of at least 8 bytes in text.
func (e *symbolEncoder) matchSymbol(text []byte) (code uint8, length int) {
	word := binary.LittleEndian.Uint64(text[:8])
	for code = e.pairCodes[uint16(word)]; code != escapeCode; code = e.nextCodes[code] {
		length = int(e.lengths[code])
		if (word^e.words[code])<<(-8*length&63) == 0 && length <= len(text) {
			return code, length
		}
	}
	return e.byteCodes[uint8(word)], 1
}

// appendEncoded requires 8 bytes of capacity after the end of text.
func (e *symbolEncoder) appendEncoded(buffer, text []byte) []byte {
	for len(text) > 0 {
		code, length := e.matchSymbol(text)
		buffer = append(buffer, code)
		if code == escapeCode {
			buffer = append(buffer, text[0])
		}
		text = text[length:]
	}
	return buffer
}

// trainSymbols encodes samples repeatedly. After each round it keeps the symbols, and the concatenations
// of adjacent symbols, that cover the most bytes.
func trainSymbols(samples [][]byte) *symbolEncoder {
	encoder, gains := &symbolEncoder{}, map[symbol]int{}
	encoder.setSymbols(nil)
	for round := range trainingRoundCount {
		clear(gains)
		for _, text := range samples {
			for previous := (symbol{}); len(text) > 0; text = text[previous.length:] {
				current := symbol{uint64(text[0]), 1}
				if code, length := encoder.matchSymbol(text); code != escapeCode {
					current = symbol{encoder.words[code], length}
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
	for _, c := range candidates[:min(len(candidates), escapeCode)] {
		symbols = append(symbols, c.symbol)
	}
	return symbols
}
