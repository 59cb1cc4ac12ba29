# Placing ranges

## Problem

Stores do not know range boundaries, so that a split costs them nothing. Meta must still learn sizes and load, spread a new
table, and leave a balanced cluster alone, at 400,000 ranges.

## Sizes

| Option | Why not |
| --- | --- |
| Balance by the groups' file sizes | They lag. Just after a spread of 75 MB, six groups reported 13 MiB, 6.4 MiB, 933 KiB, 426 KiB, 2 KiB and 341 B. |
| Measure every range | A scan of the whole cluster after each meta election |
| Keep sizes in meta's log | Log traffic and a stored format for what is only a hint |

Instead stores sample keys from their traffic, and the leader adds the samples to its last measurement of each range.
Estimates only choose what to measure, and data moves by measured sizes. A new leader assumes that unknown ranges have the
mean size of the known ones, and measures 1 MiB a second. One round over 400,000 ranges and 20,000 samples takes 39 ms
(`BenchmarkRound`), and runs every 4 s at that size.

## What went wrong

- **Thresholds alone did not balance.** Ranges split at 64 MiB during a load, and then no range was small enough to narrow the
  gap: in simulation, 300 MiB on 12 groups left one group empty and seven with 32 MiB. Now an oversized range is split when
  a gap needs it.
- **That fix split too much.** Every other group split a range for the same empty group: 15 ranges became 54, and were merged
  again a minute later. Now a destination is promised to one source per round, and the same seed goes from 15 to 19.
- **Merging undid a pre-split.** On the shop, two splits raised an index above the requested count, and two empty ranges that
  waited for future orders were merged. Now an index may have the requested count plus what its data justifies.
- **Measurements missed intents.** `split` right after `COPY` found an empty table. The balancer first worked around that by
  measuring again at doubling intervals. The workaround was deleted when stores began to count intents.
- **Moves would have aborted loads.** A freeze must get rid of intents. Automatic moves now give up instead.

After that, a 600,000-row `COPY` on six groups is spread 4 s after the first split. The pre-split shop (2,049 ranges, 12 groups)
settled with three moves after its load, and had none during 50 s of `peak`.

On 30 one-core stores with 40,000 pre-split ranges, that policy still kept 3 to 10 moves active for minutes under `peak`.
Which rule caused them was not isolated, so all were made slower to start: moving by size needs a group with twice or a quarter
of its share, a busy cluster ignores gaps below 64 MiB, and a group must be hot for two minutes. A simulation with shifting hot
keys and ascending inserts now moves nothing in ten minutes. The first version of that rule took a table's own bulk load for a busy
cluster, and left it on two groups; writes during a bulk load no longer count as load.

## Disk space

Equal shares fill the smallest disk first, and a full disk stops its store. Weighting each group's share by its disks' capacity
was not built: other files and uncompacted data also take space, and only the free space shows them. With one threshold, a group
that has given ranges away is the smallest and would get them back, so there are two: it takes none below 20% free, and sheds below 10%.

## Moves beside queries

Scattering 1,013 ranges (12 stores on 8 shared cores, `peak` at 2,000 reads/s, p99 about 30 ms before). One run each:

| Version | Scatter | Pages during it |
| --- | --- | --- |
| Four moves per group | 5.4 s | Over 1 s, and 5,705 requests dropped |
| One move per store | 9.5 s | Over 1 s, with drops |
| The same, resting twice as long as each move took | 22 s | Over 1 s at first, then p99 of 40 to 140 ms throughout |
| One move per store, and the source keeps its row cache | 8.2 s | p99 of 90 to 170 ms, no drops |

The guess that copying saturated the stores was wrong: resting only made the disturbance longer. Each finished move dropped its
source's whole row cache. The last row also includes a change that makes compactions yield to reads.

## Scatter

Independent random destinations made almost every range a move of its own: 100,000 empty ranges on 450 groups (150 store
processes on one loaded machine) moved at about 870 a second. Now each source's ranges go in random bundles, 16 per group: the
same scatter is 8,101 moves and takes 16 s, or 6,100 ranges a second. One run each, with four moves per group.

## The range map

Immutable chunks of 512 ranges, so an update copies one chunk (77 µs at 400,000 ranges) and readers take no lock.
Prefix-compressed, 400,000 integer boundaries are 2.7 MB.

`FindGroup` was 4% of a gateway's CPU, mostly in mispredicted branches. Nanoseconds per random key, five alternating runs
on a machine at load 100:

| Search | 300 ranges | 400,000 ranges |
| --- | --- | --- |
| Binary, with branches | 68 to 78 | 230 to 323 |
| Without branches | 25 to 42 | 163 to 547 |
| Without branches, over a sparse first level (chosen) | 40 to 46 | 223 to 422 |

Without branches the processor cannot speculate past a cache miss, so the large map gained nothing; the sparse level is
there to limit those misses. The noise is too large to rank the three at that size.

## New stores

Three stores with 2 million orders became nine, under `peak` at 1,500 reads/s through three gateways. One run each, on a busy
machine, at 122 and 142 s after the start of the new stores:

| Version | Data per store, against the mean | Reads of the busiest store, against its zone's mean |
| --- | --- | --- |
| "Busy" judged by the mean load of a group instead of the sum, and a tolerance of 20% | -18% to +14% | +29% to +57% |
| Whole ranges move until groups differ by 4%, chosen by load per byte (chosen) | -5% to +5% | +9% to +21% |

The two parts of the second change were not measured apart. Balancing finished within 62 s in both runs.

## Sizes after a change of leader

Scanning 1 MiB/s for the whole cluster would take days for 400,000 ranges. Logging the sizes in meta was not built: settled ranges
are measured from the indexes of their files, and imported ones need measuring anyway. Each group is asked for batches of about
100 ms, with pauses that keep a store under a tenth of a core. 40,029 ranges on 30 stores of one busy machine took under 150 s,
although they were so small (17 KB) that each was read.
