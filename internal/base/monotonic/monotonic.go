// Package monotonic reads the monotonic clock as one word.
package monotonic

import "time"

// origin is the Unix epoch with a monotonic reading, so that instants are also positive on the clock of testing/synctest.
var origin = time.Now().Add(-time.Duration(time.Now().UnixNano()))

// Instant is a reading of the monotonic clock. It fits in an atomic word.
type Instant = time.Duration

// Now returns the current instant.
func Now() Instant { return time.Since(origin) }

// ToWallTime returns the wall-clock time of instant.
func ToWallTime(instant Instant) time.Time { return origin.Add(instant) }
