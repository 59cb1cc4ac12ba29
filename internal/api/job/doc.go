// Package job has what gateways and stores share of a bulk job: access to its record in meta, its
// plan, and the shuffle that sends its entries to the stores that sort them.
//
// A job builds the segments of new indexes without passing their entries through a Raft log:
//
//  1. Sampling. A sample of the keys gives the bounds of the ranges, which meta spreads over the groups.
//  2. Planning. The ranges of each group are packed into partitions that fit a store's sort memory.
//     One replica of the group becomes the partition's store.
//  3. Loading. The input is divided into parts. A Sender collects a part's entries by partition,
//     and appends each partition's blocks to a file on its store. These runs have no replicas and are
//     not synced. Each attempt at a part has its own upload ID, and only a finished one counts.
//  4. Sealing. The stores count the entries of the finished uploads. A part that has lost entries is
//     sent again. Then meta records the uploads, and the entry count of every partition.
//  5. Building. A store sorts a partition, checks its count, writes segments, attaches them to the
//     group, has meta require that log position, and deletes the runs.
//  6. Publishing. One meta command changes the catalog and ends the job.
//
// Every step can be repeated, also concurrently.
//
// Steps 3 to 5 are a round, which continues without the stores that it loses. The next round gives their
// partitions to other replicas, and sends only those entries again. That needs parts that give the same
// rows twice. Otherwise the job fails with SQLSTATE 40001, and its client starts another.
package job
