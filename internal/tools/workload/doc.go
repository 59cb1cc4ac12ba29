// Package workload loads and drives the shop on any PostgreSQL-protocol server, and verifies
// every answer.
//
// Package shop makes the data a function of a seed, which Load stores in the database. An answer
// is checked at two levels:
//   - Against the seed, which needs no knowledge of any write: every value of every row, the order
//     of the rows, and that no initial order is missing or repeated.
//   - Against this driver's own writes: a page must reflect each write that was acknowledged, on
//     any connection, before the page was requested. Drivers that run at the same time need
//     different shards, which gives every order a single writer.
//
// The request path allocates nothing per row, so that one driver can saturate a large cluster.
package workload
