// Package monotonic reads the monotonic clock as one word.
package monotonic

import "time"

var processStartTime = time.Now()

// Instant is a reading of the monotonic clock. It fits in an atomic word.
type Instant = time.Duration

// Now returns the current instant.
func Now() Instant { return time.Since(processStartTime) }

// ToWallTime returns the wall-clock time of instant.
func ToWallTime(instant Instant) time.Time { return processStartTime.Add(instant) }
