// Package sampling draws a uniform sample of bounded size from a stream of unknown length.
package sampling

import (
	"iter"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync/atomic"
)

// Sample keeps each value of a stream with a probability of 2^-level. Its owner calls Halve whenever it is
// too large, by any measure. The zero value is empty. Only Draw and GetLevel are safe for concurrent use.
type Sample[Value any] struct {
	level    atomic.Int32
	elements []element[Value]
}

type element[Value any] struct {
	value Value
	level int
}

// Draw decides whether the next value is kept, before the caller pays for building it.
func (s *Sample[Value]) Draw() (level int, isKept bool) {
	level = bits.TrailingZeros64(rand.Uint64())
	return level, level >= s.GetLevel()
}

// Add adds a value with the level that Draw returned for it.
func (s *Sample[Value]) Add(value Value, level int) {
	s.elements = append(s.elements, element[Value]{value, level})
}

// Halve drops about half of the values.
func (s *Sample[Value]) Halve() {
	level := int(s.level.Add(1))
	s.elements = slices.DeleteFunc(s.elements, func(e element[Value]) bool { return e.level < level })
}

// GetLevel returns the number of calls of Halve.
func (s *Sample[Value]) GetLevel() int { return int(s.level.Load()) }

// Len returns the number of values.
func (s *Sample[Value]) Len() int { return len(s.elements) }

// All yields the values.
func (s *Sample[Value]) All() iter.Seq[Value] {
	return func(yield func(Value) bool) {
		for _, e := range s.elements {
			if !yield(e.value) {
				return
			}
		}
	}
}
