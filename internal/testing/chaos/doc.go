// Package chaos runs load on real processes while it injects faults from a seed, and checks what
// the clients saw against the promises P1 to P5.
//
// The load is built so that a wrong answer cannot look right. Its data is a set of streams, each
// with a version that writers raise by one. The rows of a stream, over three tables and many
// groups, are a pure function of that version. So every result can be checked row by row as it
// arrives (completeness, order, one snapshot), and is then summarized as the versions that it
// showed. Package history checks those summaries against each other and against the commits
// (freshness, atomicity, durability).
//
// Faults stay within the promised model: any number of crashes, pauses and partitions at once,
// every SIGKILL with the loss of unsynced data, and the loss or rollback of one disk per run.
// A run ends by healing everything and demanding that each kind of request succeeds.
package chaos
