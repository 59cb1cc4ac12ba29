# Holding a store to its memory limit

## Pinned blocks

With `--memory-limit=384MiB --cache-size=32MiB` and 128 readers of 3.2 MB rows, stores peaked at 335 to 411 MiB. The Go heap was not the cause: it stayed
at 226 MiB, while other anonymous memory varied between 6 and 145. A cursor pins Pebble's blocks outside its cache, and a block is as large as its row.

- A request now closes its cursor before it waits for the memory of a large row.
- After a large row, fewer goroutines may wait for the delta's files. A block's size is unknown until it is loaded, so this is a prediction.
- The runtime's limit is a sixth, or at most 48 MiB, below the heap's share.

Together they gave peaks of 272 to 308 MiB. They were not measured apart.

## The C allocator

After an `UPDATE` of a million rows with a limit of 220 MB, a store's five glibc arenas held 64 MiB for a block cache of 19 to 28. A freed block is reused only
in its own arena. With one arena, three stores held 25 to 28 MiB. One arena in the gateway too cut uncached parses from 5,300 and 4,300 a second to
3,800 and 3,300, so it keeps four.

## Bulk writes beside full caches

With one arena and a limit of 220 MB, importing 20 million orders peaked at 119 MB, and `peak` at 165 MB, on a busy machine whose caches did not fill.
After a restart, reads took the stores to 196 MB, and two updates of a million rows to 246 to 268 MB.

The first guess, the constant limits on log entries in flight, explained only a part. A live heap of 64 MiB had 30 in requests and entries, 7 in filters
of spilled keys, 5 to 10 in summaries of the delta, and 5 in page indexes. The runtime held 84 MiB of a share of 70, and other anonymous memory was 30 MiB above the plan.

A larger fixed reserve would halve the caches at that limit, for all workloads. Instead the store reads its resident size after each garbage collection, and
shrinks the page cache while less than 16 MiB is left. The peaks were 206 to 215 MB with steps of 16 MiB, and 210 to 218 MB with steps of 8, which keep more of
the cache. A timer would have to fire many times a second, also when idle: the size rose by 40 MiB in under half a second.
Under reads alone, a store at that limit is near the threshold, and may give up a step. The effect on its speed was not measured.
The smaller case in `testing/memorylimit` peaks at 183 to 186 of 200 MiB, and without the shrinking at 183 to 206, so it detects its absence only in some runs.

## Intents

The limits for spilling are constants per transaction and group, since replicas must agree on them. 24 open transactions of 10 MB took stores with
a limit of 256 MiB to 399 to 491 MiB.

The leader now logs with a prepare that it must spill. It decides from the intents and pending proposals of all its groups, and from what its followers report
with their heartbeats. The peaks were 178 to 191 MiB. A follower's report is up to a tick old, so it can exceed its share by what it receives in that time.

- A fixed share per group would be exact, but ascending keys load one group at a time, which would spill with most of the memory unused.
- Refusing prepares until memory is free would deadlock transactions that each hold a part.

## Memory per byte of the widest row

With 24 bytes of the limit per byte, rows of 4 MiB needed 160 MiB. Under load, the stores' peaks were mostly 125 to 152 MiB, but one was 159, and two of about 17 runs reached 161 and 162. A further run reached 165.
A store already shrinks its caches and collects before each wide step, so the stated requirement was too low. It is now 29 bytes per byte, or 180 MiB, and a step frees space for
17 copies instead of 12, which keeps the caches from taking the difference. Reducing the copies themselves was not tried.
The requirement went back to 160 MiB when the [copies were bounded](../bugs/wide-rows-from-many-gateways-exceed-store-memory.md).
