package segment

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"
)

// symbolSearchBytes is the size of the entries that are searched together.
const symbolSearchBytes = 64 << 10

// HasForeignSymbols reports whether a symbol table of a file has text that none of its entries has, as a table that
// an earlier release trained on another file can. It reads until it has met every symbol. pace gets the size of
// what it has read, and stops it with an error.
func HasForeignSymbols(file io.ReaderAt, index *Index, pace func(byteCount int) error) (bool, error) {
	var missing [][]byte
	for _, model := range index.models {
		for code := 0; model.symbols != nil && code < escapeCode; code++ {
			if length := model.symbols.lengths[code]; length > 1 {
				missing = append(missing, binary.LittleEndian.AppendUint64(nil, model.symbols.words[code])[:length])
			}
		}
	}
	entries := NewIterator(file, index, IteratorOptions{})
	var content []byte
	for isValid := len(missing) > 0 && entries.First(); isValid && len(missing) > 0; {
		for content = content[:0]; isValid && len(content) < symbolSearchBytes; isValid = entries.Next() {
			content = append(append(content, entries.Key()...), entries.Value()...)
		}
		missing = slices.DeleteFunc(missing, func(symbol []byte) bool { return bytes.Contains(content, symbol) })
		if err := pace(len(content)); err != nil {
			return false, err
		}
	}
	return len(missing) > 0, entries.Err()
}
