// Package rawsocket reads and writes non-blocking sockets without the scheduler's system call
// bookkeeping. With it, a write that takes over 20 µs hands its processor to another thread, at the
// cost of two wake-ups.
package rawsocket
