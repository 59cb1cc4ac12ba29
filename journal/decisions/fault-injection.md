# Checking the promises under faults

**Problem.** The promises have to hold under crashes, pauses, partitions, bad disks and moves. A test for that must run
real processes, work without root, and be able to fail. It was written separately from the database, from the promises
alone.

## What to record

| Option | Verdict |
| --- | --- |
| Run the shop under faults | Kept for one end-to-end test. It cannot notice another client's missing write, and none of its queries shows whether two rows come from one snapshot. |
| Record every row, and search for a serial order afterwards, as a linearizability checker does | Not built. A run returns about 400,000 rows, the search is exponential in the unknown outcomes, and it says nothing about order or duplicates in a result. |
| **Make the rows a function of a version** | Chosen. A result is checked in full as it arrives, and then shrinks to a few version numbers. Versions are totally ordered, so every check on the history is a sort or a binary search. |

## How to inject faults

- **Network.** Packet filters need root. Each process dials through its own SOCKS5 proxy instead, which therefore knows
  both ends. A blocked link holds bytes rather than dropping them, as TCP does, so stale messages arrive after a heal.
- **Power loss.** SIGKILL keeps the page cache, so it cannot show a missing `fsync`. A FUSE file system or a device
  mapper target needs privileges. `--drop-unsynced-writes` keeps written bytes in the process until the file is synced,
  so every kill in every run is a power loss. It does not undo unsynced directory changes. It is off outside these runs
  because it only costs memory.
- **Settings from the seed.** With the defaults, a 36 s run writes too little to truncate a log, take a meta checkpoint,
  evict from a cache or split by size. The first 66 runs exercised no truncation at all. Runs now draw log segments
  from 4 KiB, caches from 1 MiB and a GC delay from 100 ms.

## Planted bugs

Each is a source patch applied with `go build -overlay`. Violations are counted over all promises in the first run that caught it.

| Bug | First caught with seed | Violations |
| --- | --- | --- |
| Ignore the required log position | 1 | 397 |
| Drop every eighth key of a retry | 1 | 3 |
| Deliver a hedged span twice | 1 | 17 |
| Swap two segments of the window | 1 | 18 |
| Skip the budget | 1 | 38 |
| Meta syncs one log write in 101 | 2; with seed 1 the cluster never came back | 1,807 |
| The gateway's cache ignores large commits | 1 | 1,160 |
| The store's cache does not update spans | 1 | 4,698 |
| Tentative reads are not validated | **Missed in 3 runs**; seed 1 after the fix below | 76 |

The miss was a gap in the load. It sent every query as an unnamed statement, and parsing one takes the snapshot before
execution, so no query ever began with a tentative read. More than 200 clean runs had said nothing about that shortcut.
Clients now choose between prepared, unnamed and literal statements at random. The lesson: add a planted bug with every
new shortcut, to show that the load reaches it.

Two patches later stopped compiling unnoticed, so the ordinary tests now compile them all. The first `fsync` patch
skipped the sync inside the log, and once the log could detect its own missing frames it only made meta refuse to
start. It now makes meta's event loop go on without syncing for 90% of the time, which is caught with seed 1.

At `03a4cf1` all 11 planted bugs were caught: the dropped key with seed 2 and only two violations, the others with seed 1.

**A real bug that the runs missed.** The store's cache warmer could miss a key that was inserted at the start of a
prefix between two of its steps ([row cache](row-cache.md)). The insert must hit one prefix within microseconds, so the
first conclusion was that only a unit test could catch it. That was wrong: the load can aim at every prefix at once.

| Load, with that bug put back | Runs that caught it |
| --- | --- |
| A descending index in half of the runs; about 15 commits a second, each to one or two prefixes | 0 of 12 |
| Feeds: 16 prefixes of 300 rows, and every commit inserts at the start of all of them | 2 of 4 |
| Feeds, and stores with `--gomaxprocs=1` and a 64 MiB cache; on one core the warmer pauses between its steps | 3 of 3, each within 7 s |

All had the row cache on. A third of the runs now draw `--gomaxprocs=1`; before, none ran the stores' single-core code.

## Failures found

| Found by | Failure | Fix |
| --- | --- | --- |
| Seed 119 | After a full restart, a delayed join request admitted a dead incarnation of a meta member as a learner. It stayed for good, as a sixth member. | Silent learners are removed. |
| 1,000 stalled exports, `--memory-limit 256MiB` | The live heap was 216 MB against 109 MB reserved, so the garbage collector ran continuously and RSS reached 245 MiB. Reused read batches kept their full capacity uncounted. The exports also took the whole pool, and every page was refused. | Batches are pooled by size, and large results are refused once the pool is seven eighths full. The live heap is then 91 MiB and RSS 202 MiB, and pages succeed. |
| Seed 24412, with only disk, partition, pause, restart and decommission faults | Overlapping repairs left a group's leader on a store that meta's record no longer named. Gateways did not route to it, so the group accepted no writes. It failed in 3 of 6 repeats. | Such a leader gets its assignment and hands over ([replica restart](replica-restart.md)). 12 of 12 repeats are then clean. |
| Seed 102 | Not a bug: a decommissioning finished before it was canceled, and the store exited as documented. | The run adds the store back on an empty disk. Other exits still fail it. |

## Few transactions in a run

Runs came to report 10 to 40 transactions instead of about 129, which suggested a stall. There was none. With the released
version's load on two clusters at the same time, the released servers committed 50 and 35 in 15 s, and the new ones 46 and 45,
at a load average of 250 on 32 cores. A transaction has about 15 statements, so its duration follows the machine's scheduling delay.

The rest was the load itself. The four writers spent half of their time on the new locking transaction, which the summary did not
count. That one now has its own clients, and six more streams keep conflicts as frequent as they were: 52 and 57 commits beside the runs above.

## Campaigns

Each run has 36 s of load.

| Commit | Runs | Result |
| --- | --- | --- |
| Shortly after `baseline` | 66 | Seeds 102 and 119, above |
| Caches on, small log segments | 240 | 228 clean; 12 lost to a port conflict of the supervisor, with no violation |
| `42eae54`, with all three protocol forms | 440 (4.4 hours) | Clean: 193 million rows checked, 31,088 range moves, 1,397 writes of unknown outcome |
| `88cd2c0`, with corruption, locks and `ADD COLUMN`; half of the runs with a narrowed set of faults | 440 (4.4 hours) | 439 clean, and seed 24412 |
| Shortly after, built with the race detector | 8 | Clean |
| `04c1e8e`, with the narrowed set that found seed 24412 | 48 | Clean |
| `c854c2f`; a quarter of the runs with that set | 384 (3.8 hours) | Clean |
| `e4ae9be`, with descending indexes; a quarter of the runs with that set | 288 (2.9 hours) | Clean |
| `b3c613f` | 30 | Clean |
| `ff0bce0` and `4a20a3c`, with feeds and single-core stores | 30 and 24 | Clean: 20 million rows checked, 2,902 range moves |
| `e7ff407` on 11 separate machines, through `--dsn`: clock jumps of an hour, forward and back, on every node, then a power loss on all | 1 (100 s) | Clean |

The one failure of the two 440-run campaigns came from a narrowed set, which repeats the same kinds of fault on one disk and group
far more often. `--faults` is worth using for part of every campaign.

## 210 runs of b6cbdf2

Ten otherwise idle 8-core machines each ran `ordex chaos --runs 21 --parallel 3`, from the seeds 41400, 41500 and so on. No run had a violation. They
checked 495,000 pages, 45,000 multi-statement transactions, 1,832 imports, 1,200 index builds and 1,848 backups with their restores. The longest outage
under a single partial partition or zone fault was 2.17 s.
