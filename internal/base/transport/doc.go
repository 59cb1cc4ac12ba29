// Package transport carries all traffic between Ordex processes.
//
// A process has one Node. Node.GetPeer returns a lazily dialed, reconnecting, multiplexed TCP
// connection; each Class of traffic has its own, so that bulk data never delays a heartbeat. A
// connection carries length-prefixed frames of three kinds:
//
//   - Calls have one reply or an error. They may complete out of order.
//   - Messages are one-way and ordered. They are lost if the connection breaks. The reader
//     goroutine handles them inline and reports the end of each burst, so that a server answers
//     many requests with one write.
//   - Streams have a TCP connection of their own and block under backpressure.
//
// Invariants: sending a call or a message never blocks; the bytes buffered for a connection are
// bounded; a closed connection fails every call in flight; a peer that stays silent while it owes
// an answer is disconnected after Config.PeerTimeout; nodes of different clusters refuse each other.
//
// A connection to an address that only a third node can reach goes through that node (relay.go).
//
// There is no writer goroutine. Whoever flushes performs a non-blocking write, and frames that
// other goroutines append in the meantime leave in the next write.
package transport
