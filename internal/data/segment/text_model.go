package segment

import (
	"encoding/binary"
	"unsafe"

	lru "github.com/hashicorp/golang-lru/v2"

	"ordex.invalid/ordex.git/internal/base/varint"
)

// The text encodings of a stream.
const (
	textPlain = iota
	// textBlocks compresses each cell as an S2 block.
	textBlocks
	// textFirstModel + i uses model i of the footer.
	textFirstModel
)

// textModel is the resident state that decodes a text column: a symbol table or a dictionary.
type textModel struct {
	symbols    *symbolTable
	dictionary stringList
}

func (m *textModel) getMemorySize() int {
	if m.symbols != nil {
		return int(unsafe.Sizeof(*m.symbols))
	}
	return m.dictionary.getMemorySize()
}

// encode returns the dictionary's entry count and entries, or a zero and 255 symbols.
func (m *textModel) encode() []byte {
	buffer := binary.AppendUvarint(nil, uint64(m.dictionary.getCount()))
	for code := range m.dictionary.getCount() {
		buffer = varint.AppendBytes(buffer, m.dictionary.getString(code))
	}
	for code := 0; m.symbols != nil && code < escapeCode; code++ {
		var word [maxSymbolLength]byte
		binary.LittleEndian.PutUint64(word[:], m.symbols.words[code])
		buffer = varint.AppendBytes(buffer, word[:m.symbols.lengths[code]])
	}
	return buffer
}

// parsedModels lets the files of an index share their equal models, which then stay in the CPU's caches.
var parsedModels, _ = lru.New[string, *textModel](256)

// parseTextModel returns nil if encoded is malformed.
func parseTextModel(encoded []byte) *textModel {
	if model, found := parsedModels.Get(string(encoded)); found {
		return model
	}
	model := &textModel{}
	reader := varint.NewReader(encoded)
	for range reader.ReadAtMost(maxDictionaryEntryCount) {
		model.dictionary.addString(reader.ReadBytes())
	}
	if model.dictionary.getCount() == 0 {
		model.symbols = &symbolTable{}
		for code := range escapeCode {
			var word [maxSymbolLength]byte
			model.symbols.lengths[code] = uint8(copy(word[:], reader.ReadBytes()))
			model.symbols.words[code] = binary.LittleEndian.Uint64(word[:])
		}
	}
	if reader.Err() != nil {
		return nil
	}
	parsedModels.Add(string(encoded), model)
	return model
}
