# What a cached page costs the gateway

## Problem

With 64 closed-loop clients, cached `newest` had 0.86 of PostgreSQL's rate for 0.62 of its CPU; the goals are 1 and 0.4. `peak` had become
[more expensive](commit-rounds.md#left) than in 923b2079, and 300 stores on one machine missed the latency limits.

"Quiet" figures are from a 32-core AMD EPYC virtual machine that ran nothing else, with 12 stores and 2 million orders on 12 cores, in runs of 1.3 to 4 s.
They come from two such machines on different hosts: the first ran the code before these changes, and the second after.

## Roofline

| One `newest` page before the changes, on 9 processors, from a quiet profile | CPU µs |
| --- | --: |
| The client's read and write; the write wakes a halted core | 18 |
| A sixteenth of a snapshot call: three writes, and meta | 13 |
| Twelve idle stores | 4 |
| The scheduler | 12 |
| Lookups, the cache and the encoding of rows | 42 |
| The session, and the rest | 20 |
| Total, against PostgreSQL's 156 | 109 |

The first three rows are 0.22 of PostgreSQL, and no change to the gateway's code removes them. Pipelined on one busy core at one snapshot, the same page takes 29 to 45 µs
and a unique key 5 to 7. So a lookup by a unique key, at 83 µs, is almost all system calls, wake-ups and cold memory.

## Lookups, a page at a time

A lookup now sizes a page once, finds each cache entry once, and moves its cursor over all positions that one reply completed. The commonest column types are copied to
the client without a call. Two gateways answered the same pipelined queries in alternating slices of about 10 ms, on a busy machine. Two copies of one binary differed by up to 3%.

| CPU, new over old; two runs | `newest` | `history` | A unique key |
| --- | --- | --- | --- |
| The cache's part alone (one run) | 0.96 | 0.96 | 1.02 |
| **All of it** | 0.85, 0.86 | 0.86, 0.86 | 1.01, 1.03 |
| The same with results in text format (one run) | 0.94 | | |
| All of it in a profile-guided build (one run; it takes 6 CPU minutes to compile, and is not used) | 0.84 | 0.82 | 0.99 |

The gain, about 5 µs a page, is below the difference between two quiet machines: on four processors, the gateway took 66 µs before and 66 to 76 after.

Operators still pass one row at a time. The calls between them are about 5% of this profile, and column batches would add a copy of each value.

## Processors

| `newest`, 64 clients, quiet: thousand reads/s, and CPU µs | 3 | 4 | 5 | 6 | 8 | The controller |
| --- | --- | --- | --- | --- | --- | --- |
| First machine | 44, 76 | 58, 75 | 65, 84 | 65, 95 | 61, 109 | Old, on 9: 68, 109 |
| Second machine | 46, 74 | 59, 76; 52, 85 | 64, 88; 66, 82 | 68, 90 | | New, on 4 or 5: 62, 87 |
| Its wait for a processor plus the run time, µs | 254 | 201; 239 | 166; 169 | 147 | | 184 |
| A unique key, first machine (PostgreSQL: 174, 68) | 56, 68 | 74, 63 | 80, 70 | 87, 75 | 79, 78 | Old, on 8: 81, 83 |

Up to six processors are over 90% busy, since spare ones spin and wake each other. So utilization cannot choose between them, and the old controller
doubled the count after one sample above 85%. The new one adds a quarter, and only if work also waits; while little waits, it tries one processor less. It no longer counts the
garbage collector's use of idle processors. The run above had a threshold of 250 µs. With 400 it chose four processors and lost a sixth of the rate, so the threshold is 200.

## Wide clusters

`peak` without the hot cache, on all 32 quiet cores. The first rows had 400,000 orders without hash buckets, and the others 2 million with 16, so they do not isolate one change.

| Stores, reads/s | Version | `newest` p50, ms | p99 | `seller_page` p99 |
| --- | --- | --- | --- | --- |
| 300, 5,000 | Before | 10.3, 10.2, 10.5, 10.3 | 26, 29, 45, 29 | 50, 50, 64, 41 |
| | **Timers with a phase per process** | 10.1 | 13 | 37 |
| | And writes 40 µs apart, not 60 | 9.7 (cold caches), 7.2 | 182 (cold), 13 | 283 (cold), 28 |
| | The same, with the snapshot call held for 1 ms, not 4 | 7.3 | 13 | 25 |
| | 30 µs; also with half the pacing interval | 7.2; 5.9 | 16; 15 | 27; 26 |
| 75, 20,000 | Before | 8.6, 10.1, 13.0, 18.9 | 17, 19, 26, 52 | 32, 37, 46, 91 |
| | **After**: the first, second and fifth run | 65 (cold), 8.5, 8.9 | 618 (cold), 28, 15 | 727 (cold), 40, 32 |
| | A pacing interval of 1 ms; of 3 ms (third and fourth run) | 7.2; 9.9 | 34; 17 | 54; 36 |

The [aligned timers](idle-cost.md) were meant to follow each process's own ticker. But the monotonic clock's origin had become the Unix epoch, so all stores woke at the same
instant every 200 ms. That probably also explains the [silences of 8 ms](read-cover.md#300-stores-on-one-machine) for which a profile showed no cause.
The rising latency of the 75 stores without hash buckets is presumably the one store that gets all new orders.

## The regression of `peak`

Six alternating quiet pairs at 15,000 reads/s, before these changes. CPU µs per read:

| | Gateway | Stores | Meta |
| --- | --- | --- | --- |
| 923b2079 | 208, 206, 242, 154, 180, 177 | 104, 111, 115, 88, 98, 97 | 16, 15, 18, 14, 15, 15 |
| Version 4 | 189, 255, 225, 168, 186, 202 | 123, 125, 141, 112, 130, 124 | 24, 25, 26, 22, 23, 24 |

The suspects were admission and table locks in the gateway. Neither is among the largest differences of the profiles, and the gateway's figure follows its processors: 159, 177 and 206 µs on 3, 4 and 6.
The cause is the 5% of writes:

- Calls for row locks cost the gateway 4 µs per read and the stores 5, besides 1,200 more wake-ups a second.
- Meta runs 135 rounds a second, not 98.
- The [sync beside the Raft loop](commit-rounds.md) costs the stores 7 µs, and on a busy machine about eight more context switches each. Half of all switches are those of the runtime's monitor thread,
  which parks while the process idles, and polls at its highest rate after the next log write.

Decoding compact cached rows adds 4 µs.

## What failed

- **Prefetching each cache bucket when its key is built**, to hide the miss behind other work, cost 27 to 38% more. The likely reason is that a prefetch which misses the TLB
  blocks like a load, so only adjacent ones overlap. The buckets are now loaded in a loop without calls. They still take 50 to 110 ns per key.
- **Writes 40 µs apart** were committed and then taken back. They help on loopback, but overload a link that carries 16,000 writes a second, as the fleet's does:
  in `TestWriteRateFollowsTheLink`, narrow batches then exceeded 7 ms, 108 times in 150 runs against none.
- **Smaller and larger snapshot batches**, of 12% and 40% of the sessions instead of 25%, and **tentative reads for cached queries**, gave no higher rate on four to six processors.
- **No tentative reads under `peak`** saved 1 to 8% of the gateway's CPU, and added 0.9 ms at the median.
- **Prefetching a session's structures when its socket wakes:** 251, 240, 228 and 233 µs against 233, 243, 223 and 233, side by side.
- **A timer slack of 1 ms for the monitor thread** halved its tenth of the stores' CPU. It needs a privilege, and delays the hand-off after a blocking call.
