package workload

import (
	"errors"
	"os"
	"sync"
	"time"

	"ordex.invalid/ordex.git/internal/tools/sqlclient"
)

// maxExampleCount bounds the wrong answers that a result quotes.
const maxExampleCount = 10

// recorder accumulates a Result from concurrent workers.
type recorder struct {
	options *RunOptions

	mutex      sync.Mutex
	result     *Result
	operations [operationCount]*OperationResult
	// interval has the operations since the last finishInterval. It is nil without RunOptions.OnInterval.
	interval *Result
}

func newRecorder(options *RunOptions) *recorder {
	r := &recorder{options: options, result: newResult()}
	r.result.Mix = options.Mix
	r.result.Rate = options.Rate
	r.result.ConnectionCount = options.ConnectionCount
	r.result.Literal = options.Literal
	for kind := range operationCount {
		r.operations[kind] = newOperationResult(toMilliseconds(r.getLimit(kind)))
	}
	if options.OnInterval != nil {
		r.interval = newResult()
	}
	return r
}

// getLimit returns the latency limit.
func (r *recorder) getLimit(kind operation) time.Duration {
	switch {
	case !kind.isRead():
		return r.options.WriteLimit
	case pageQueries[kind].isJoin:
		return r.options.JoinLimit
	default:
		return r.options.PageLimit
	}
}

// record counts a request in the second for which it was scheduled.
func (r *recorder) record(kind operation, scheduledTime, latency time.Duration, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if errors.Is(err, ErrWrongAnswer) {
		r.recordWrongAnswer(err)
	}
	if scheduledTime < r.options.Warmup {
		return
	}
	counts := Counts{Count: 1}
	if err != nil {
		counts.ErrorCount = 1
		r.recordError(err).Latency.record(latency)
		// A quick failure must not improve the percentiles.
		latency = max(latency, r.options.Timeout)
	} else if latency > r.getLimit(kind) {
		counts.SlowCount = 1
	}
	r.operations[kind].add(counts)
	r.operations[kind].Latency.record(latency)
	if r.interval != nil {
		result := r.interval.getOperation(kind.String(), r.operations[kind].LimitMilliseconds)
		result.add(counts)
		result.Latency.record(latency)
	}
	second := r.result.getSecond(int((scheduledTime - r.options.Warmup) / time.Second))
	if kind.isRead() {
		second.Reads.add(counts)
		second.ReadLatency.record(latency)
	} else {
		second.Writes.add(counts)
	}
}

// recordRefusal counts an attempt in the second of its refusal.
func (r *recorder) recordRefusal(now time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if measured := now - r.options.Warmup; measured >= 0 && measured < r.options.Duration {
		r.result.getSecond(int(measured/time.Second)).RefusalCount++
	}
}

func (r *recorder) recordWrongAnswer(err error) {
	r.result.WrongAnswerCount++
	if len(r.result.WrongAnswers) < maxExampleCount {
		r.result.WrongAnswers = append(r.result.WrongAnswers, err.Error())
	}
}

func (r *recorder) recordError(err error) *ErrorResult {
	class := sqlclient.GetSQLState(err)
	switch {
	case class != "":
	case errors.Is(err, ErrWrongAnswer):
		class = "wrong_answer"
	case errors.Is(err, errDropped):
		class = "dropped"
	case errors.Is(err, os.ErrDeadlineExceeded):
		class = "timeout"
	default:
		class = "connection"
	}
	result := r.result.Errors[class]
	if result == nil {
		result = newErrorResult(err.Error())
		r.result.Errors[class] = result
	}
	result.Count++
	return result
}

func (r *recorder) recordFreshnessCheck(err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err == nil {
		r.result.FreshnessCheckCount++
	} else if errors.Is(err, ErrWrongAnswer) {
		r.recordWrongAnswer(err)
	}
}

func (r *recorder) recordReconnect(err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err == nil {
		r.result.ReconnectCount++
	} else {
		r.result.FailedReconnectCount++
	}
}

func (r *recorder) recordExport(client ExportClient, result ExportResult, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if errors.Is(err, ErrWrongAnswer) {
		r.recordWrongAnswer(err)
	}
	if err != nil {
		result.ErrorCount = 1
		r.recordError(err)
	}
	r.result.Exports[client] = r.result.Exports[client].add(result)
}

// getSecond returns a summary of one second so far.
func (r *recorder) getSecond(index int) Second {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	second := *r.result.getSecond(index)
	second.summarize(r.options.Rate == 0)
	second.ReadLatency.Histogram = nil
	return second
}

// finishInterval returns the interval, which lasted duration, and starts the next.
func (r *recorder) finishInterval(duration time.Duration) *Result {
	r.mutex.Lock()
	result := r.interval
	r.interval = newResult()
	r.mutex.Unlock()
	result.Mix, result.Seconds = r.options.Mix, duration.Seconds()
	result.summarize()
	return result
}

func (r *recorder) finish(startTime time.Time, duration time.Duration) *Result {
	r.result.StartTime, r.result.Seconds = startTime.UTC(), duration.Seconds()
	for kind, result := range r.operations {
		if result.Count > 0 {
			r.result.Operations[operation(kind).String()] = result
		}
	}
	if wholeSecondCount := int(duration / time.Second); wholeSecondCount > 0 {
		r.result.getSecond(wholeSecondCount - 1) // seconds without a request belong in the timeline
	}
	r.result.summarize()
	return r.result
}

func toMilliseconds(duration time.Duration) float64 {
	return float64(duration) / float64(time.Millisecond)
}
