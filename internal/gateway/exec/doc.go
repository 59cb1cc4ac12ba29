// Package exec runs physical plans: in order, at one snapshot, within a memory budget.
//
// A query is a chain of operators over one shared row of slots. The caller's goroutine pulls rows
// through the chain, and only large sorts and joins start others. No operator blocks: one whose
// next row depends on a reply returns eventPending, after it has started whatever reads it can, and
// Query.Next waits for a reply in one place. Reads of all stages therefore overlap, and a query
// stops completely when its caller stops pulling (I16). A lookup that does not need the result of the
// one before it does not wait for it either (prefetch.go).
//
// # Rows
//
// The slots that an operator sets, and the bytes that they refer to, are valid until its next call.
// An operator that keeps rows copies them (rowBuffer). Any later operator may overwrite the shared
// row with a row that it kept, so an operator that emits more than one event per input event
// restores its input slots before each.
//
// # Groups
//
// Each row that enters a plan.Nested starts a group, which a group-end event closes. The event
// travels through the nested operators in order with the rows, so lookups batch keys across groups
// while Limit, Sort and Aggregate act on one group at a time. The whole query is the group of depth
// 0, so the end of a result is an explicit event too (I13).
//
// # Demand
//
// A pull is required if the client is waiting for its result, and speculative if a lookup is filling
// its window. Under a LIMIT, lookups size their reads from the limit and start them only for required
// pulls. Without one they read ahead as far as the budget allows.
//
// # Tasks
//
// Where the reads for an input row depend on that row's earlier replies, one chain would take a round
// trip per row. Such a step gets operators of its own for each of many rows, whose requests share
// batches (concurrent.go, I26). Equivalent plans compete in the same way (alternatives.go, I25).
//
// # Memory
//
// Every buffered byte, and the byte cap of every request in flight, is reserved in an account of the
// query's budget, which draws on the gateway's MemoryPool (I14, I15). Operators that keep any number
// of rows move them to a temporary file (package spill), and emit the same rows in the same order as without one.
package exec
