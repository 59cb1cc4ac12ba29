package statistics

import (
	"math"
	"slices"
)

func (s *sample) endCluster() { s.clusterEnds = append(s.clusterEnds, len(s.scaled)) }

// listValues returns the sorted finite values of the column at position in a part of s.scaled.
func (s *sample) listValues(scaled []float64, position int) (values []float64) {
	for index := position; index < len(scaled); index += len(s.row) {
		if value := scaled[index]; !math.IsNaN(value) && !math.IsInf(value, 0) {
			values = append(values, value)
		}
	}
	slices.Sort(values)
	return values
}

func (s *sample) buildHistogram(position int) (bounds []float64) {
	values := s.listClusterMedians(position)
	partCount := min(len(values)-1, histogramPartCount)
	if partCount < 2 {
		values, partCount = s.listValues(s.scaled, position), histogramPartCount
	}
	for part := 0; part <= partCount && len(values) > partCount; part++ {
		bounds = append(bounds, values[part*(len(values)-1)/partCount])
	}
	return bounds
}

// listClusterMedians returns nil unless the column grows with the key. The rows between two clusters then
// have the values between theirs, none of which is in the sample.
func (s *sample) listClusterMedians(position int) (medians []float64) {
	if s.level > 0 {
		return nil
	}
	start, previousMax := 0, math.Inf(-1)
	for _, end := range s.clusterEnds {
		values := s.listValues(s.scaled[start:end], position)
		start = end
		if len(values) == 0 {
			continue
		}
		// The last two clusters overlap if the last range is small.
		if median := values[len(values)/2]; median > previousMax {
			medians, previousMax = append(medians, median), values[len(values)-1]
		} else if end < len(s.scaled) {
			return nil
		}
	}
	return medians
}
