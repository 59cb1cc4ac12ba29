package importer

import (
	"bytes"
	"sync"

	"ordex.invalid/ordex.git/internal/base/sampling"
	"ordex.invalid/ordex.git/internal/gateway/sql/copyformat"
)

const (
	maxSampleRowCount = 1 << 17
	maxSampleBytes    = 32 << 20
)

type sampledRow struct {
	data []byte
	// config is that of the row's file.
	config *copyformat.Config
}

// rowSample is safe for concurrent use.
type rowSample struct {
	mutex     sync.Mutex
	rows      sampling.Sample[sampledRow]
	sizeBytes int
}

func (s *rowSample) offer(row []byte, config *copyformat.Config) {
	level, isKept := s.rows.Draw()
	if !isKept {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.rows.Add(sampledRow{bytes.Clone(row), config}, level)
	s.sizeBytes += len(row)
	// The sample grows slowly with the input, so that a small input is not parsed twice.
	const initialRowCount = 2048
	if s.rows.Len() > min(initialRowCount<<(s.rows.GetLevel()/2), maxSampleRowCount) || s.sizeBytes > maxSampleBytes {
		s.rows.Halve()
		s.sizeBytes = 0
		for kept := range s.rows.All() {
			s.sizeBytes += len(kept.data)
		}
	}
}

// format returns the rows as COPY data with the columns and the delimiter of config.
func (s *rowSample) format(config *copyformat.Config) []byte {
	header, rowEnding := "", "\n"
	if config.IsBinary() {
		header, rowEnding = copyformat.BinaryHeader, ""
	}
	data := []byte(header)
	for row := range s.rows.All() {
		data = append(append(data, row.config.ConvertRow(row.data, config)...), rowEnding...)
	}
	return data
}
