// Package intents holds the provisional writes and the row locks of one group's unresolved transactions.
//
// A Table is the state, a Command applies a log entry to it, and an Overlay is what one read sees of it.
// The package knows committed versions only through the interface Versions.
//
// Intents are normally in memory: those of a small prepare in a B-tree, and those of a large one as a
// sorted run. A prepare that is unresolved at a checkpoint is stored as one record, from which a restart
// rebuilds them. Above Limits, or when the leader asks for it, a transaction spills its further intents
// to disk, key by key.
//
// Every intent holds its key in a lock mode. All writes of a key have one owner, since any two
// conflict, but several transactions can lock it. Each intent has its prepare's sequence number, by
// which a savepoint or a restarted statement undoes it. Nothing waits here: a blocked prepare is
// refused, and its gateway joins a queue in the leader's lock table.
//
// The outcome of every command is a function of the log alone.
package intents
