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

In the same test, one store's Go heap briefly took 89 MiB of a share of 70, probably for entries in flight, whose limits are constants per group.
That is not fixed, and matters with limits of a few hundred megabytes and full caches.

## Intents

The limits for spilling are constants per transaction and group, since replicas must agree on them. 24 open transactions of 10 MB took stores with
a limit of 256 MiB to 399 to 491 MiB.

The leader now logs with a prepare that it must spill. It decides from the intents and pending proposals of all its groups, and from what its followers report
with their heartbeats. The peaks were 178 to 191 MiB. A follower's report is up to a tick old, so it can exceed its share by what it receives in that time.

- A fixed share per group would be exact, but ascending keys load one group at a time, which would spill with most of the memory unused.
- Refusing prepares until memory is free would deadlock transactions that each hold a part.
