package sequence

import (
	"context"
	"math"

	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

// getValue returns what counterValue, which is above the origin, stands for. If that does not exist, it returns the last value that does.
func getValue(sequence *catalog.Sequence, counterValue uint64) (value int64, exists bool) {
	stepCount := counterValue - sequence.Origin - 1
	if sequence.SkipsFirst {
		stepCount++
	}
	// Unsigned arithmetic wraps, so these distances are right even if they exceed the highest int64.
	low, high := sequence.GetBounds()
	first, stride := sequence.First, uint64(sequence.Increment)
	remaining, restart := uint64(high-first), low
	if sequence.Increment < 0 {
		stride = -stride
		remaining, restart = uint64(first-low), high
	}
	switch lastStep := remaining / stride; {
	case first < low || first > high:
		return first, false
	case stepCount > lastStep && !sequence.Cycles:
		return first + int64(lastStep)*sequence.Increment, false
	case stepCount > lastStep:
		first, stepCount = restart, stepCount-lastStep-1
		if period := uint64(high-low)/stride + 1; period != 0 {
			stepCount %= period
		}
	}
	return first + int64(stepCount)*sequence.Increment, true
}

// countSteps returns how many increments of sequence fit between low and high.
func countSteps(sequence *catalog.Sequence, low, high int64) uint64 {
	return uint64(high-low) / uint64(max(sequence.Increment, -sequence.Increment))
}

// moveOrigin makes First the value of the counter value before unused, if that belongs to sequence.
func moveOrigin(sequence *catalog.Sequence, unused uint64) {
	if unused > sequence.Origin+1 {
		sequence.First, _ = getValue(sequence, unused-1)
		sequence.Origin, sequence.SkipsFirst = unused-1, true
	}
}

// IsAfter reports whether a follows b in the direction of sequence.
func IsAfter(sequence *catalog.Sequence, a, b int64) bool {
	return a != b && (a > b) == (sequence.Increment > 0)
}

// SkipThrough makes sequence continue with its first value after limit, unless it already starts after that.
func SkipThrough(sequence *catalog.Sequence, limit int64) {
	low, high := sequence.GetBounds()
	limit = min(max(limit, low), high)
	if IsAfter(sequence, sequence.First, limit) {
		return
	}
	if sequence.Increment > 0 {
		limit -= int64(uint64(limit-sequence.First) % uint64(sequence.Increment))
	} else {
		limit += int64(uint64(sequence.First-limit) % uint64(-sequence.Increment))
	}
	sequence.First, sequence.SkipsFirst = limit, true
}

// Advance returns the value stepCount increments after first, or the highest bigint if that is less.
// increment is positive.
func Advance(first, increment int64, stepCount uint64) int64 {
	if stepCount > uint64(math.MaxInt64-first)/uint64(increment) {
		return math.MaxInt64
	}
	return first + int64(stepCount)*increment
}

// GetFirstUnreservedValue returns the value of an ascending sequence that follows all that any gateway has reserved.
func GetFirstUnreservedValue(ctx context.Context, client *kv.Client, sequence catalog.Sequence) (int64, error) {
	_, err := Detach(ctx, client, &sequence)
	if sequence.SkipsFirst {
		return Advance(sequence.First, sequence.Increment, 1), err
	}
	return sequence.First, err
}
