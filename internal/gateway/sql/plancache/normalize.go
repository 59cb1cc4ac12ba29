package plancache

import (
	"fmt"
	"strings"
)

// GetNormalizedText returns Text with parameters in place of the literals that the cache disregards.
func (s *Statement[C]) GetNormalizedText() string {
	var text strings.Builder
	start, end := s.offset, s.offset+len(s.Text)
	parameterCount := 0
	for _, literal := range s.literals {
		if int(literal.Start) >= start && int(literal.End) <= end {
			parameterCount++
			fmt.Fprintf(&text, "%s$%d", s.queryText[start:literal.Start], parameterCount)
			start = int(literal.End)
		}
	}
	return text.String() + s.queryText[start:end]
}
