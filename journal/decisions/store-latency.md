# The read tail of a one-core store

## Problem

On 300 stores a page waits twice for the slowest of about 40, so a store's 99.97th percentile is the page's 99th. Nothing
measured the time that a request spent in the socket while other goroutines ran. `ordex_store_read_seconds` now starts at
the kernel's arrival timestamp, and that wait turned out to be nearly the whole tail.

## Method

Three stores with 10 million rows each and `--cache-size 1500MiB`, each pinned to one core, with a proxy that adds 2 ms to
their round trips to each other and to meta. Three gateways with an 8 MiB cache. The load is `peak`, with its share of writes
raised where stated. The machine was shared. A variant differs from the default in one constant or condition, and the variants
ran in turn, three times.

Before any change, and without the proxy, `peak` at 11,000 keys a second per store had 7 of 38,000 bursts over 4 ms. With 1,000
write transactions a second, 0.2% were over 8 ms (one run each).

## Compactions lost their pacing when it mattered

Traces during compactions showed periods of 10 to 40 ms in which the network was never polled, and without any of the pacer's
pauses. Pacing ended 100 ms after the last read. The likely sequence is that gateways avoid a store that was slow once, its
compaction then runs at full speed, and it stays slow. The window is now 5 s.

With 400 write transactions a second and `--log-segment-size 256KiB`, which forces frequent flushes, 30 s per run:

| Window | Bursts over 8 ms, % | Over 16 ms, % | Checkout p99, ms |
| --- | --- | --- | --- |
| 100 ms | 0.92, 0.31, 1.25 | 0.36, 0.13, 0.49 | 151, 110, 153 |
| 5 s | 0.13, 0.08, 0.18 | 0.005, 0.016, 0.031 | 53, 44, 61 |

My first guess was that table files are written too rarely to pace them. Pausing from the Bloom filter's per-key hook changed
nothing (1.5% over 8 ms, one run) and was removed.

## What did not help

| Attempt | Result | Default |
| --- | --- | --- |
| A 64 MiB heap ballast (in `d440025`, removed since), at 800 write transactions a second | 3 or 4 collections in 15 s; 0.09, 0.64, 0.10% of bursts over 4 ms | 54 to 57 collections; 0.11, 0.06, 0.06% |
| `--gomaxprocs 2` on the one core, one run | No burst over 8 ms on the leader, at 0.36 core | 2 bursts, 0.31 core |
| A timer slack of 2 ms, since the runtime's monitor thread takes a tenth of the CPU around fsyncs; two runs | 610 and 600 context switches a second on the leader, 0.068 and 0.061 core | 890 and 960; 0.070 and 0.060 core |

The ballast came from traces, in which marking took 3 to 13 ms. Without tracing, collections do not show in the tail.

## Warming the cache

On one core the background scan paused for four times its work, even with no query to yield to, and took 72 s for 660 MB (one
run). It now uses the pacer of compactions. With no queries it took 7 to 14 s in 24 restarts. The time under load was not measured.

## What remains

The remaining periods over 8 ms in a trace come from applying entries that miss the block cache, and from closing and deleting
the files of a finished compaction. A garbage collection command reads up to 512 keys without a pause. Bulk reads are not paced.
