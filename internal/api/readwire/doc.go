// Package readwire is the allocation-free codec of read requests and replies.
//
// A request and its reply are each one transport message, matched by a request ID. Replies may
// arrive in any order. A request is a header and a sequence of records:
//
//	header: id u64 | timestamp | route version | flags u8 | max bytes | span key limit | [transaction u64 | sequence] | program
//	commit: 3 | group ID | commit timestamp | prepare index
//	group:  0 | group ID | required term | required index
//	point:  1 | key
//	span:   2 | start | end | row limit
//
// A group record applies to the items after it, so one request can address every group of a store.
// Commit records precede the first group record.
//
// A reply is the request ID, the counts of keys read and of cache misses, the service time, and one result per item in request order:
//
//	reply:  id u64 | keys read u24 | cache misses u8 | service time in µs u32 | result...
//	result: code u8 | [data] | [resume key | needed bytes]
//
// Fixed-width integers are little-endian, the others are uvarints, and byte strings have a uvarint
// length. Decoded slices are views into the message.
package readwire
