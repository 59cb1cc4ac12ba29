// Package simulation runs whole clusters in one process, on an in-memory network, in-memory disks and the clock of
// testing/synctest. SQL sessions run workloads and check their results, while faults are injected.
//
// A seed fixes the settings, the faults and the requests. The order of goroutines stays the Go scheduler's, so a failing
// seed may pass the next time. Each run therefore writes a full trace. See docs/internals/testing.md.
//
// A workload or a kind of fault is one file, workload_*_test.go or fault_*_test.go, that registers itself.
package simulation
