# Queues with SKIP LOCKED

## Problem

128 workers that lock a table's first free row and delete it reached a fifth of replicated PostgreSQL's throughput, and fell with every second. Counters showed why: each claim had 0.9 restarts, and
2.5 to 11 read requests that stepped over the rows deleted since the GC watermark. With 32 spare rows, it passed the other workers' rows in several rounds, each with two calls to meta.

## Options

| Option | Outcome |
| --- | --- |
| Merge the head more often | Not built: no merge removes a version above the watermark, which is 10 s or an open snapshot behind. |
| The gateway remembers where the head was | Not built: it would miss a row inserted before that key. |
| Stores cache spans of deleted keys | Kept. One span per queue would be too new for most concurrent readers, so recent spans stay apart and old ones are joined. |
| Skip a row that changed since the snapshot, without a restart | Kept for statements that have not waited. It also saves a snapshot call per round, and the second call to the leader. |
| A plan learns how many rows it skips | Kept. |
| Trust the leader that a skipped row is locked | Rejected: a row released by an acknowledged rollback could be skipped. Workers share that call to meta instead. |

## Result

Three server cores of a machine with a load average of 100 to 170, in alternating runs of 8 s on one table. These runs chose the design, and are no claim. The first three changes were not timed alone.

| 128 workers | Claims per second | CPU µs per claim |
| --- | --- | --- |
| Before | 616, 505, 201 | 3,450, 4,440, 8,696 |
| After | 1,992, 2,074, 1,629 | 1,073, 1,057, 1,085 |
| PostgreSQL with two standbys | 2,642, 2,354, 1,479 | 893, 1,007, 1,120 |

Sharing the calls then cut the meta leader's CPU from 96–126 to 67–69 µs. Throughput stayed within the noise: 1,568, 1,826 and 2,445 before, 1,762, 1,992 and 1,951 after, and 1,964, 2,552 and 2,726 for PostgreSQL.
The last two runs after it had 3.1 read requests per claim instead of 1.1. The cause was not isolated; ranges without a live row are the suspect.

Ten minutes at an offered 1,500 reservations a second of one item made 838,618 without a failure, and the head then took 258 keys to read. The machine was too busy to hold the rate.
