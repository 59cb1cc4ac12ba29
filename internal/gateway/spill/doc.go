// Package spill keeps the records of a query that exceed its memory in a temporary file. It knows no SQL: a record is a
// key and a value, both bytes.
//
// A query has one File, which is created at its first write and has no name, so that nothing remains after a crash. Three
// structures divide it between them. Each stays in memory for as long as its Memory allows:
//
//   - A Sorter returns records in key order.
//   - A List returns records by their index.
//   - A Table returns the records that have a key.
//
// All are used by one goroutine. Only a Sorter starts others, and ends them in Close.
package spill

import "context"

// Memory pays for the buffers of one structure.
type Memory interface {
	// TryReserve takes byteCount bytes, or reports false if the structure should write to its file instead.
	TryReserve(byteCount int) (bool, error)
	// Reserve takes bytes without which the structure cannot continue.
	Reserve(byteCount int) error
	Release(byteCount int)
	// GetLimitBytes returns the total up to which TryReserve is now expected to succeed.
	GetLimitBytes() int
	// GetContext returns the context of the running statement.
	GetContext() context.Context
}
