// Package reads answers the read requests of gateways.
//
//	connections ─► execute ─┬─► reply
//	                  ▲     ├─► missing pages of all requests ─► one submission ─┐
//	                  │     ├─► wait for a log position or a transaction status ─┤
//	                  │     └─► long request: a goroutine with a share of the CPU │
//	                  └───────────────────────────────────────────────────────────┘
//
// A request is a state machine that advances one item at a time, on whichever goroutine has just learned
// that it can: that of its connection, or the one that collects device reads. These shared goroutines
// never wait. When an item needs a page that is not cached, the request lists the missing pages of its
// later items too, and is suspended until the device has read them all. Requests that become ready
// together share one submission and one write per connection, and the common case involves no other
// goroutine, because a wake-up costs as much as several keys.
//
// Anything that could delay other requests leaves the shared goroutines (I17): a request that has worked
// for a millisecond or meets a large row, a bulk request, and reads of the delta while Pebble is going to
// the device. Long requests are admitted in order of arrival, which bounds their memory. They take turns
// on a part of the cores, and end with readwire.Resume after a bounded time, so that each is answered soon.
//
// An item reads three layers from one View (I20): visible intents, then the delta, then a segment file.
// No lock is held while it decodes, filters or waits.
package reads
