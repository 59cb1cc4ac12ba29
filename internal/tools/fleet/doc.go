// Package fleet measures the shop on many machines.
//
// There is no coordinator. Every host has the same Inventory and performs each step for itself: it starts
// its processes, imports its shard, drives or observes a run, injects the faults that concern it, and
// verifies its write logs. Hosts agree on a run only by its options and its start on the wall clock, so any
// tool that executes one command line everywhere can conduct a measurement. RunAll does that with ssh.
//
// A long step is a job: a detached process that ends by writing a Record to the output directory. A job
// with a record is not repeated, which makes a measurement resumable. WriteReport reads the records.
package fleet
