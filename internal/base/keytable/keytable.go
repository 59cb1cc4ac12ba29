// Package keytable numbers distinct byte strings in order of first appearance.
//
// Grouping and hash joins spend their time in cache misses. A Go map with string keys takes three for a
// lookup. This table takes one if the key is short, as an encoded integer is, and otherwise two.
package keytable

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"iter"
	"math/bits"
)

const (
	inlineBytes = 8
	offsetBits  = 38
	offsetMask  = 1<<offsetBits - 1
	// SlotBytes is the memory of an entry besides its key, at the table's lowest load.
	SlotBytes    = 48
	minSlotCount = 8
	// maxRetainedSlotCount bounds what Reset keeps, and so its cost.
	maxRetainedSlotCount = 128
)

var (
	seed     = maphash.MakeSeed()
	wordSeed = maphash.Comparable(seed, 0)
)

type slot struct {
	// word is a key of at most inlineBytes, or the hash of a longer one above offsetBits of its offset in longKeys.
	word uint64
	// number is the index of the key plus one, or 0 in an empty slot.
	number, length uint32
}

// Table is an open-addressing hash table. The zero value is empty.
type Table struct {
	slots    []slot
	longKeys []byte
	count    int
}

// Find returns the index of key.
func (t *Table) Find(key []byte) (index int, found bool) {
	if t.count == 0 {
		return 0, false
	}
	match, _ := t.findSlot(key)
	return int(match.number) - 1, match.number != 0
}

// Add returns the index of key, and whether it is new.
func (t *Table) Add(key []byte) (index int, isAdded bool) {
	if 4*t.count >= 3*len(t.slots) {
		t.grow()
	}
	match, word := t.findSlot(key)
	if match.number != 0 {
		return int(match.number) - 1, false
	}
	if len(key) > inlineBytes {
		word |= uint64(len(t.longKeys))
		t.longKeys = append(t.longKeys, key...)
	}
	t.count++
	*match = slot{word: word, number: uint32(t.count), length: uint32(len(key))}
	return t.count - 1, true
}

// findSlot returns the slot of key or the empty one where it belongs, and its word without an offset.
func (t *Table) findSlot(key []byte) (match *slot, word uint64) {
	if len(key) > inlineBytes {
		word = maphash.Bytes(seed, key) << offsetBits
	} else {
		for _, value := range key {
			word = word<<8 | uint64(value)
		}
	}
	for index := t.getHomeIndex(word); ; index = (index + 1) & (len(t.slots) - 1) {
		match = &t.slots[index]
		switch {
		case match.number == 0:
		case int(match.length) != len(key):
			continue
		case len(key) <= inlineBytes && match.word != word:
			continue
		case len(key) > inlineBytes && (match.word&^offsetMask != word || !bytes.HasPrefix(t.longKeys[match.word&offsetMask:], key)):
			continue
		}
		return match, word
	}
}

func (t *Table) getHomeIndex(word uint64) int {
	// Two folded multiplications by 2^64 over the golden ratio take a third of the time of maphash.
	const multiplier = 0x9e3779b97f4a7c15
	high, low := bits.Mul64(word^wordSeed, multiplier)
	high, low = bits.Mul64(high^low, multiplier)
	return int(high^low) & (len(t.slots) - 1)
}

func (t *Table) grow() {
	previous := t.slots
	t.slots = make([]slot, max(2*len(previous), minSlotCount))
	for _, moved := range previous {
		if moved.number == 0 {
			continue
		}
		word := moved.word
		if moved.length > inlineBytes {
			word &^= offsetMask
		}
		index := t.getHomeIndex(word)
		for t.slots[index].number != 0 {
			index = (index + 1) & (len(t.slots) - 1)
		}
		t.slots[index] = moved
	}
}

// All yields the index of each key and its bytes, which are valid until the next, in no particular order.
func (t *Table) All() iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		var inline [inlineBytes]byte
		for _, entry := range t.slots {
			var key []byte
			if entry.length > inlineBytes {
				key = t.longKeys[entry.word&offsetMask:][:entry.length]
			} else {
				key = binary.BigEndian.AppendUint64(inline[:0], entry.word)[inlineBytes-entry.length:]
			}
			if entry.number != 0 && !yield(int(entry.number)-1, key) {
				return
			}
		}
	}
}

// Reset removes all keys.
func (t *Table) Reset() {
	if len(t.slots) > maxRetainedSlotCount || cap(t.longKeys) > maxRetainedSlotCount*SlotBytes {
		*t = Table{}
	}
	if t.count > 0 {
		clear(t.slots)
	}
	t.longKeys, t.count = t.longKeys[:0], 0
}
