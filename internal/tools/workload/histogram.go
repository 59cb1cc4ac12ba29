package workload

import (
	"encoding/json"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// maxLatency is the largest value that a histogram distinguishes.
const maxLatency = 10 * time.Minute

// Latency summarizes a distribution, in milliseconds.
type Latency struct {
	Mean float64 `json:"mean_ms"`
	P50  float64 `json:"p50_ms"`
	P90  float64 `json:"p90_ms"`
	P99  float64 `json:"p99_ms"`
	P999 float64 `json:"p999_ms"`
	Max  float64 `json:"max_ms"`
	// Histogram is present in result files, so that they can be merged.
	Histogram *histogram `json:"histogram,omitempty"`
}

func newLatency(significantDigits int) Latency {
	return Latency{Histogram: &histogram{hdrhistogram.New(1, maxLatency.Microseconds(), significantDigits)}}
}

func (l *Latency) record(latency time.Duration) {
	_ = l.Histogram.RecordValue(min(latency, maxLatency).Microseconds()) // fails only out of range
}

func (l *Latency) merge(other Latency) {
	l.Histogram.Merge(other.Histogram.Histogram)
}

func (l *Latency) summarize() {
	getPercentile := func(percentile float64) float64 { return float64(l.Histogram.ValueAtPercentile(percentile)) / 1000 }
	l.Mean = float64(int64(l.Histogram.Mean())) / 1000
	l.P50, l.P90, l.P99, l.P999, l.Max = getPercentile(50), getPercentile(90), getPercentile(99), getPercentile(99.9), getPercentile(100)
}

// histogram counts microseconds. Its JSON form is HdrHistogram's compressed encoding.
type histogram struct {
	*hdrhistogram.Histogram
}

func (h *histogram) MarshalJSON() ([]byte, error) {
	encoded, err := h.Encode(hdrhistogram.V2CompressedEncodingCookieBase)
	if err != nil {
		return nil, err
	}
	return json.Marshal(string(encoded))
}

func (h *histogram) UnmarshalJSON(data []byte) error {
	var encoded string
	err := json.Unmarshal(data, &encoded)
	if err == nil {
		h.Histogram, err = hdrhistogram.Decode([]byte(encoded))
	}
	return err
}
