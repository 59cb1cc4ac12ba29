package workload

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/google/renameio/v2"
)

const resultVersion = 1

// Result is the outcome of a run, or of the merged runs of several shards.
type Result struct {
	Version         int       `json:"version"`
	Mix             string    `json:"mix"`
	Literal         bool      `json:"literal"`
	Rate            float64   `json:"offered_reads_per_second"`
	ConnectionCount int       `json:"connection_count"`
	StartTime       time.Time `json:"start_time"`
	Seconds         float64   `json:"seconds"`

	Reads  Counts `json:"reads"`
	Writes Counts `json:"writes"`
	// Goodput counts the reads that were correct and within their latency limit.
	Goodput float64 `json:"goodput_per_second"`
	// ReadRate and WriteRate count the reads that succeeded and the transactions that committed, however slowly.
	ReadRate  float64 `json:"reads_per_second"`
	WriteRate float64 `json:"writes_per_second"`
	// IsWithinLimits is set if the p99 of every page query, and in a sale that of checkouts, is within its limit.
	IsWithinLimits bool `json:"within_limits"`
	// DegradedSecondCount counts the seconds in which more than 1% of the reads missed.
	DegradedSecondCount int `json:"degraded_seconds"`
	// DegradedWithWritesCount also counts those in which more than 1% of the writes missed.
	DegradedWithWritesCount int `json:"degraded_seconds_with_writes"`
	// AuditedOrderCount is the number of orders of a sale that agreed with the stock and the balances after the run.
	AuditedOrderCount int64 `json:"audited_order_count,omitempty"`
	// WrongAnswerCount includes the warmup. WrongAnswers describes the first few.
	WrongAnswerCount     int64    `json:"wrong_answer_count"`
	WrongAnswers         []string `json:"wrong_answers,omitempty"`
	ReconnectCount       int64    `json:"reconnect_count"`
	FailedReconnectCount int64    `json:"failed_reconnect_count"`
	// FreshnessCheckCount counts the writes that another gateway showed right after their acknowledgment.
	FreshnessCheckCount int64 `json:"freshness_check_count"`

	// Operations is keyed by query or write name, such as newest or checkout.
	Operations map[string]*OperationResult `json:"operations"`
	// Errors is keyed by SQLSTATE, or by timeout, connection, dropped or wrong_answer.
	Errors   map[string]*ErrorResult       `json:"errors"`
	Exports  map[ExportClient]ExportResult `json:"exports,omitempty"`
	Timeline []Second                      `json:"timeline"`
}

// Counts classifies requests. A miss is an error, or an answer that was correct but slow.
type Counts struct {
	Count      int64 `json:"count"`
	ErrorCount int64 `json:"error_count"`
	SlowCount  int64 `json:"slow_count"`
}

// GetMissCount returns the number of requests that failed or exceeded their limit.
func (c Counts) GetMissCount() int64 { return c.ErrorCount + c.SlowCount }

func (c Counts) hasTooManyMisses() bool { return c.GetMissCount()*100 > c.Count }

func (c *Counts) add(other Counts) {
	c.Count += other.Count
	c.ErrorCount += other.ErrorCount
	c.SlowCount += other.SlowCount
}

// OperationResult describes the requests of one kind. In Latency, an error counts as the timeout.
type OperationResult struct {
	Counts
	LimitMilliseconds float64 `json:"limit_ms"`
	Latency           Latency `json:"latency"`
}

func newOperationResult(limitMilliseconds float64) *OperationResult {
	return &OperationResult{LimitMilliseconds: limitMilliseconds, Latency: newLatency(3)}
}

// ErrorResult describes the errors of one class, and how quickly they came.
type ErrorResult struct {
	Count   int64   `json:"count"`
	Example string  `json:"example"`
	Latency Latency `json:"latency"`
}

func newErrorResult(example string) *ErrorResult {
	return &ErrorResult{Example: example, Latency: newLatency(2)}
}

// Second describes the requests that were scheduled in one second of the measurement.
type Second struct {
	Index       int     `json:"second"`
	IsDegraded  bool    `json:"degraded"`
	Reads       Counts  `json:"reads"`
	Writes      Counts  `json:"writes"`
	ReadLatency Latency `json:"read_latency"`
	// RefusalCount counts the attempts that got SQLSTATE 53000 in this second, whenever they were scheduled.
	RefusalCount int64 `json:"refusal_count"`
}

// summarize also marks a closed loop's second without reads: all its connections were blocked.
func (s *Second) summarize(isClosedLoop bool) {
	s.IsDegraded = s.Reads.hasTooManyMisses() || isClosedLoop && s.Reads.Count == 0
	s.ReadLatency.summarize()
}

// IsDegradedWithWrites reports whether the second is degraded, or more than 1% of its writes missed.
func (s *Second) IsDegradedWithWrites() bool { return s.IsDegraded || s.Writes.hasTooManyMisses() }

func newResult() *Result {
	return &Result{
		Version: resultVersion, Operations: map[string]*OperationResult{}, Errors: map[string]*ErrorResult{},
		Exports: map[ExportClient]ExportResult{},
	}
}

func (r *Result) getOperation(name string, limitMilliseconds float64) *OperationResult {
	if r.Operations[name] == nil {
		r.Operations[name] = newOperationResult(limitMilliseconds)
	}
	return r.Operations[name]
}

func (r *Result) getSecond(index int) *Second {
	for len(r.Timeline) <= index {
		r.Timeline = append(r.Timeline, Second{Index: len(r.Timeline), ReadLatency: newLatency(1)})
	}
	return &r.Timeline[index]
}

// summarize derives the totals and percentiles from the counts and histograms.
func (r *Result) summarize() {
	r.IsWithinLimits = true
	for name, result := range r.Operations {
		result.Latency.summarize()
		if slices.Contains(operationNames[:readOperationCount], name) {
			r.Reads.add(result.Counts)
			r.IsWithinLimits = r.IsWithinLimits && !result.hasTooManyMisses()
		} else {
			r.Writes.add(result.Counts)
		}
	}
	if checkouts := r.Operations[operationCheckout.String()]; checkouts != nil && mixes[r.Mix].isSale {
		r.IsWithinLimits = r.IsWithinLimits && !checkouts.hasTooManyMisses()
	}
	commitCount := r.Writes.Count - r.Writes.ErrorCount
	if soldOut := r.Operations[operationSoldOut.String()]; soldOut != nil {
		commitCount -= soldOut.Count
	}
	for _, result := range r.Errors {
		result.Latency.summarize()
	}
	for index := range r.Timeline {
		r.Timeline[index].summarize(r.Rate == 0)
		if r.Timeline[index].IsDegraded {
			r.DegradedSecondCount++
		}
		if r.Timeline[index].IsDegradedWithWrites() {
			r.DegradedWithWritesCount++
		}
	}
	r.IsWithinLimits = r.IsWithinLimits && r.Reads.Count > 0
	if r.Seconds > 0 {
		r.Goodput = float64(r.Reads.Count-r.Reads.GetMissCount()) / r.Seconds
		r.ReadRate = float64(r.Reads.Count-r.Reads.ErrorCount) / r.Seconds
		r.WriteRate = float64(commitCount) / r.Seconds
	}
}

// GetWrongAnswerError returns an error that wraps ErrWrongAnswer if any answer was wrong.
func (r *Result) GetWrongAnswerError() error {
	if r.WrongAnswerCount == 0 {
		return nil
	}
	return fmt.Errorf("%w count is %d; the first: %s", ErrWrongAnswer, r.WrongAnswerCount, r.WrongAnswers[0])
}

// MergeResults combines the results of shards that ran one mix at the same time.
func MergeResults(results []*Result) (*Result, error) {
	if len(results) == 0 {
		return nil, errors.New("there are no results to merge")
	}
	merged, first := newResult(), results[0]
	merged.Mix = first.Mix
	merged.Literal = first.Literal
	merged.StartTime = first.StartTime
	for _, result := range results {
		if result.Mix != first.Mix || result.StartTime.Sub(first.StartTime).Abs() >= time.Second {
			return nil, fmt.Errorf("cannot merge mix %s started at %s with mix %s started at %s: give all shards the same --mix, --start-at and --warmup",
				first.Mix, first.StartTime.Format(time.RFC3339), result.Mix, result.StartTime.Format(time.RFC3339))
		}
		merged.add(result)
	}
	merged.summarize()
	return merged, nil
}

func (r *Result) add(other *Result) {
	r.Rate += other.Rate
	r.ConnectionCount += other.ConnectionCount
	r.Seconds = max(r.Seconds, other.Seconds)
	r.ReconnectCount += other.ReconnectCount
	r.FailedReconnectCount += other.FailedReconnectCount
	r.FreshnessCheckCount += other.FreshnessCheckCount
	r.AuditedOrderCount += other.AuditedOrderCount
	r.WrongAnswerCount += other.WrongAnswerCount
	r.WrongAnswers = append(r.WrongAnswers, other.WrongAnswers...)
	r.WrongAnswers = r.WrongAnswers[:min(len(r.WrongAnswers), maxExampleCount)]
	for name, result := range other.Operations {
		total := r.getOperation(name, result.LimitMilliseconds)
		total.add(result.Counts)
		total.Latency.merge(result.Latency)
	}
	for class, result := range other.Errors {
		if r.Errors[class] == nil {
			r.Errors[class] = newErrorResult(result.Example)
		}
		r.Errors[class].Count += result.Count
		r.Errors[class].Latency.merge(result.Latency)
	}
	for client, result := range other.Exports {
		r.Exports[client] = r.Exports[client].add(result)
	}
	for index, second := range other.Timeline {
		total := r.getSecond(index)
		total.Reads.add(second.Reads)
		total.Writes.add(second.Writes)
		total.RefusalCount += second.RefusalCount
		total.ReadLatency.merge(second.ReadLatency)
	}
}

func (r *Result) listLatencies() []*Latency {
	var latencies []*Latency
	for _, result := range r.Operations {
		latencies = append(latencies, &result.Latency)
	}
	for _, result := range r.Errors {
		latencies = append(latencies, &result.Latency)
	}
	for index := range r.Timeline {
		latencies = append(latencies, &r.Timeline[index].ReadLatency)
	}
	return latencies
}

// DropHistograms makes the result's JSON form small. It cannot be merged afterwards.
func (r *Result) DropHistograms() {
	for _, latency := range r.listLatencies() {
		latency.Histogram = nil
	}
}

// WriteFile saves the result for ReadResultFile.
func (r *Result) WriteFile(path string) error {
	content, err := json.Marshal(r)
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, append(content, '\n'), 0o644)
}

// ReadResultFile loads a result that WriteFile saved.
func ReadResultFile(path string) (*Result, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var result Result
	if err := json.Unmarshal(content, &result); err != nil {
		return nil, fmt.Errorf("parse result file %s: %w", path, err)
	}
	if result.Version != resultVersion {
		return nil, fmt.Errorf("result file %s has format version %d; this binary reads version %d", path, result.Version, resultVersion)
	}
	if slices.ContainsFunc(result.listLatencies(), func(latency *Latency) bool { return latency.Histogram == nil }) {
		return nil, fmt.Errorf("result file %s has no histograms: write it with --output, not --json", path)
	}
	return &result, nil
}
