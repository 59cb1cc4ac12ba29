// Package replication runs Raft groups for stores and for meta.
//
// A Host owns all replicas of a process. One goroutine at a time, the loop, steps
// their Raft state, writes their logs, and applies committed entries. One fsync at
// a time runs beside it, and only acknowledgments and new rounds wait for that.
// Three things bypass the loop, so that a blocked disk delays
// none of them: heartbeats (one message per pair of nodes), ReadIndex rounds,
// and applying the log up to a position that a reader knows to be committed.
//
// # Restarts (I10)
//
// A replica cannot tell whether its disk was rolled back, so it abandons its
// Raft identity. It keeps its log and state, takes a random new Raft ID, and asks
// the leader for admission. The leader adds it as a learner, promotes it once it
// has caught up, and removes its previous ID. Therefore no term, vote or
// configuration is stored, and a message reaches only the incarnation that it
// was addressed to. A member of meta that can prove that its disk is current
// resumes its identity instead (meta_identity.go).
//
// # Re-forming (I11)
//
// A group that has lost its quorum gets a new epoch, which is the high half of
// its terms. A Coordinator has the replicas durably promise to leave
// lower epochs, and chooses one as the source. The source appends the first entry
// of the epoch. Only a replica that holds such an entry may campaign, so every
// leader of the epoch has the source's log. A replica that has applied entries
// outside that log keeps them until a snapshot replaces its state (divergence.go).
// For a store group the coordinator is meta, and the source must hold the group's
// required position.
// Meta's members coordinate their own group, and need one more than a majority of
// its voters (meta_quorum.go).
package replication
