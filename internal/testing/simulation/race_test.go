//go:build race

package simulation

import "runtime"

// Go 1.26 fires all timers of a synctest bubble in one context of the race detector, which
// crashes if two threads use it at once. Detection itself needs no parallelism.
func init() { runtime.GOMAXPROCS(1) }
