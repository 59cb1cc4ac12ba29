// Package mvcc is the multi-version state of a store's groups: it applies their logs, and gives readers views of them.
//
// # State
//
// A group has committed versions in the delta and in files (package layout), and a table of package intents for
// its unresolved transactions. The outcome of every command is a function of the log alone, although each replica
// merges versions into files in its own time (I19): it takes only those that no admitted snapshot can tell apart.
//
// # Concurrency
//
// Groups apply independently, and readers take no lock that a command needs. A reader acquires a View, checks
// the applied position, collects intents, opens its cursor, and confirms that the View is current. That gives
// it one state (I3) because each command acts in this order:
//
//  1. It publishes a View with any new refusal or list, before deleting what the old one could read.
//  2. It commits its batch, if it has one, as a checkpoint (I7).
//  3. It adds its intents, makes readers replace their cursors, and then publishes the applied position.
//  4. It removes the intents that it resolved. Until then they duplicate the new versions.
//
// So a cursor may be ahead of the state that the reader checked, but only by versions that the
// reader's timestamp hides or that equal an intent which it has seen.
package mvcc
