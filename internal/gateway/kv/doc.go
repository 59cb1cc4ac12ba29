// Package kv is the gateway's client of the cluster: snapshots, routing, reads and transactions.
//
// # Reads
//
//	Batch.Start ─► route, encode ─► dispatcher ─► lane ─► store
//	                     ▲                         │ reply, failure, overdue
//	Reader.Wait ◄─ settle, retry, hedge ◄─ inbox ◄─┘
//
// A Batch is routed and encoded on its query's goroutine, as one request per store. The dispatcher
// merges the requests of all queries into one write per connection. A lane is that connection with
// its requests in flight; it copies each reply into the batch's inbox, and wakes the query when the
// last one has arrived. The query's goroutine makes every decision about its items, so each item is
// settled exactly once (I12) and only by an explicit result (I13), without a lock per item.
//
// Three shortcuts reduce the messages and round trips of a query: a pacer holds requests back while
// others are likely to join them, package hotcache answers hot items, and tentative reads start before
// the snapshot has arrived. None of them changes a result.
//
// There is no timer per request. One monitor goroutine finds overdue requests, spends the hedge
// budget on them, and steers new requests away from slow stores until they answer probes in time.
//
// # Writes
//
// A Transaction buffers writes, prepares them at the leaders of their groups in parallel, and commits
// with one record in meta. Conflicts follow wound-wait: an older writer aborts a younger owner and
// waits for an older one, so waits never form a cycle. Intents are resolved in the background.
package kv
