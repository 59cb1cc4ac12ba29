# The gateway's hot cache

## Problem

Hot products and customers were fetched from the stores again for every page. A cache may answer only what a store would have
answered at the query's snapshot (P1).

## Design

Commit records carry the hashes of the key prefixes that they wrote, and reach every gateway with its snapshots. The package
comment of `internal/gateway/kv/cache` has the argument. Rows and short spans are cached, never whole results.

## Gain

Shared machine, 12 stores, alternated runs, CPU µs per read over all processes. The first three rows use a cache of 13 MiB for
400,000 orders, which holds only a part of what is read.

| Load | Hits | With | Without |
| --- | --: | --- | --- |
| `newest`, uniform, 256 clients | 40% | 127, 110, 109 | 111, 116, 99 |
| `history`, uniform, 256 clients | 79% | 160, 194, 179 | 220, 238, 232 |
| `peak`, 10,000 reads/s | 52% | 287, 322, 336 | 320, 337, 340 |
| `newest`, 64 clients, 600,000 orders, 512 MiB | 100% | 157, 108 | 195, 217 |

A hit costs about as much as a key in a warm store's cache. The gain comes from whole requests and stages that disappear, so a
partly cached page gains nothing. The last row is data that fits in the gateway, and says nothing about a large cluster; its first run
began right after the load, while the stores were still busy.

## What failed

- **Admission at the third miss, from the start, in 64 MiB.** An entry displaces nothing while the cache has free capacity, so this only delayed the
  gain. Now every miss is admitted until the cache is full, and the default is 512 MiB.
- **One lock for insertions**, on the guess that they are rare. With free admission they are not, and cache misses and page faults happened
  under the lock. Commits took the same lock, so snapshots queued behind it. `peak` at 20,000 reads/s had a p50 of 117 and 473 ms and took 409 and 385 µs;
  with an atomic allocator and striped locks, 5 and 6 ms and 294 and 310 µs.
- **Slots tagged only by prefix.** A row is cached once per projection, and a lookup loaded the other entries first. Four bits of the variant in
  the slot took the gateway from 206, 191, 191 to 169, 173, 169 µs on `peak`.
- **Prefetching inside the tag search.** Mispredicted branches kept the misses from overlapping. A separate pass took the gateway from 201, 215, 192 to
  192, 184, 184 µs on `history`.

## Limits

Invalidation is by the first key column, and a bucket has five slots. A table whose first key column has few values gains little. A
transaction that writes more than 128 prefixes invalidates its whole indexes on every gateway.
