# Damaged files, checks and erasure

**Problem.** With one bit flipped in a cached file on each replica, `admin check` passed. After a restart all three stores exited, and each advised
emptying its directory. The check also read every key through the client, at 4.2 million a second.

## Repair

A damaged segment is fetched by its checksum. Replicas merge apart, so often no other has it, and the replica needs a snapshot.

Stopping a damaged replica would have been simpler. But with different damage on all three, the group would be down although every row is
readable somewhere. So the replica keeps voting and serving, and installs a snapshot that is older than its own state; its log still has the
entries in between. It halts only if applying an entry meets the damage.

Pebble cannot drop a part of a table without reading it. Ending every table with its group makes a replica a set of whole tables, at the price
of one file for each active group in every flush.

## The check

CPU of one store with 15 million orders, on a busy machine, one run each:

| | s | Extrapolated to 200 million orders, s |
| --- | --: | --: |
| Scrub, and a digest of every replica | 26 | 340 |
| Scrub, and one digest for replicas with the same files and delta | 11 | 150 |

The second holds after an import or a repair, and approaches the first as replicas merge apart.

## Erasure

Deleted values remain in segments, in parts of files outside their bounds, in Pebble's tables, in the Raft log, and in Pebble's manifest,
which names the first and last key of each table. Extents end at the shortest separating prefix, so that a bound repeats no value.

Replacing the manifest needed a small size limit for it. The test that crashes at every file operation then failed at once: Pebble creates a
manifest and the marker that names it, and syncs the directory only afterwards, so a power loss can keep the marker alone. The same window was
open at every start. The store now syncs the directory before a marker is created.

## What the fault test missed

A file that a bug deletes too early is fetched again like any damaged one, and no client notices. A run therefore fails if a store without a
disk fault reports damage. Its clients also raced only for new unique names, so three runs missed a planted bug that ignored the files in
uniqueness checks. They now try old names too.
