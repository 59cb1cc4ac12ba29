// Package files keeps a store's segment files, and copies them between stores.
//
// A file is named by the checksum of its contents, so all groups, jobs and log entries of a store share
// one copy, and a copy from any store is as good as another. It gets its name only once it is durable,
// and stays open, with its index in memory, until it is removed. A file that a restart finds is opened
// only if its footer is known to belong to its name, or its contents have that checksum.
//
// Whatever names a file holds a reference to it (I21). RemoveUnreferenced deletes the others, except
// for a grace period after a restart or a copy, in which the entry or list that names them arrives.
//
// A missing or damaged file is an error of that file alone. Copying it again repairs it.
package files
