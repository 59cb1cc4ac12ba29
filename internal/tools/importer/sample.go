package importer

import (
	"bytes"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"ordex.invalid/ordex.git/internal/gateway/sql/copyformat"
)

const (
	maxSampleRowCount = 1 << 17
	maxSampleBytes    = 32 << 20
)

// rowSample keeps each offered row with a probability of 2^-level, and raises the level whenever it is full.
// It is safe for concurrent use.
type rowSample struct {
	level     atomic.Int32
	mutex     sync.Mutex
	rows      []sampledRow
	sizeBytes int
}

type sampledRow struct {
	data  []byte
	level int32
}

func (s *rowSample) offer(row []byte) {
	level := int32(bits.TrailingZeros64(rand.Uint64()))
	if level < s.level.Load() {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.rows = append(s.rows, sampledRow{bytes.Clone(row), level})
	s.sizeBytes += len(row)
	// The sample grows with the square root of the input, so that a small input is not parsed twice.
	const initialRowCount = 2048
	if len(s.rows) > min(initialRowCount<<(s.level.Load()/2), maxSampleRowCount) || s.sizeBytes > maxSampleBytes {
		s.raiseLevel()
	}
}

func (s *rowSample) raiseLevel() {
	level := s.level.Add(1)
	s.rows = slices.DeleteFunc(s.rows, func(row sampledRow) bool { return row.level < level })
	s.sizeBytes = 0
	for _, row := range s.rows {
		s.sizeBytes += len(row.data)
	}
}

// format returns the rows as COPY data.
func (s *rowSample) format(isBinary bool) []byte {
	header, rowEnding := "", "\n"
	if isBinary {
		header, rowEnding = copyformat.BinaryHeader, ""
	}
	data := []byte(header)
	for _, row := range s.rows {
		data = append(append(data, row.data...), rowEnding...)
	}
	return data
}
