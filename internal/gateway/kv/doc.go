// Package kv is the gateway's client of the cluster. It assembles five packages, and names the types
// of theirs that the SQL layers use:
//
//   - route: which stores hold a key, which of them to ask, and which one leads
//   - dispatch: connections to stores, pacing, and the detection of late replies
//   - cache: hot rows and short spans, kept exact by meta's commit order
//   - read: snapshots and batches of reads, with their retries and hedges
//   - transaction: buffered writes, prepares, commits and the resolution of intents
package kv
