// Package mvcc is the multi-version state of a store's groups: it applies their logs and reads them.
//
// # State
//
// A group has committed versions on disk, and a table of package intents for its unresolved transactions.
// The outcome of every command is a function of the log alone.
//
// # Concurrency
//
// Groups apply independently. Engine.mutex orders readers with what a command publishes, and is
// never held during I/O. A reader checks the group's state, collects intents and opens its cursor
// under one read lock, which gives it one view (I3) because each command acts in this order:
//
//  1. It publishes any new refusal (route version, GC watermark) before deleting what that protects.
//  2. It commits its batch, if it has one, as a checkpoint (I7).
//  3. It adds its intents, updates the row cache, and then publishes the applied position.
//  4. It removes the intents that it resolved. Until then they duplicate the new versions.
//
// So a cursor may be ahead of the state that the reader checked, but only by versions that the
// reader's timestamp hides or that equal an intent which it has seen.
//
// # Row cache
//
// A record holds the newest committed state of one key, or of a run of keys under one prefix, and
// the highest timestamp in it. Readers below that timestamp use the disk. Intents are never cached:
// they are merged on top, exactly as for a read from disk.
package mvcc
