# Bulk loading

## Problem

The shop with its indexes loaded at under 900,000 rows a second on 12 cores, against an aim of 2 million. A billion rows
took 456 s on 300 stores. One `\copy` of 2 million rows kept three stores busy for 30 s.

## Roofline

A shop row is 1.5 entries, or 4.6 on three replicas, of about 45 bytes. The stores took 91% of the CPU, the gateway 7% and
the loader 1%. Disk and network are far from their limits, so the cost per entry and replica decides.

| Work in a store, first profile | Share | Floor |
| --- | --: | --- |
| Compactions | 22% | None until the load ends |
| Flushes: 0.55 µs per entry to write a table | 16% | Stays while Pebble writes the tables |
| Memtable insertion: 0.5 µs, mostly cache misses of scattered index keys | 13% | Stays without a memtable of our own |
| Prepare: decoding, intents and conflict checks | 14% | One hash and one cache miss |
| Resolution | 12% | One copy |
| Go's garbage collector, tracing the intents | 5% | None |
| Raft log, transport and the rest | 18% | Three copies |

Memtable and flush alone are 4.8 µs a row, so at these costs 12 cores cannot exceed 2.5 million rows a second. The load is now at half of that.

## Result

Old and new alternated three times on an idle 32-core machine. Medians, with ranges; CPU is that of all server processes.

| Load | Before | After |
| --- | --- | --- |
| Shop, 8.1 million rows, 12 stores on 12 cores: thousand rows/s | 865 (726–877) | 1,254 (1,239–1,324) |
| CPU seconds until the last commit | 109 (109–132) | 73 (70–74) |
| CPU seconds until idle, with compactions and cache warming | 136 (133–193) | 119 (115–132) |
| The same on 32 cores: thousand rows/s | 1,361 (1,327–1,426) | 2,275 (2,025–2,328) |
| One `\copy` of 2 million rows, one index, not pre-split, 3 stores on 12 cores: seconds | 9.0 (8.3–9.3) | 3.4 (3.1–3.5) |
| Seconds until idle, with resolution, splits and moves | 31 (29–32) | 20 (17–20) |
| `CREATE INDEX` on that table: seconds | 2.5 (2.4–2.5) | 2.1 (2.1–2.1) |
| `CREATE UNIQUE INDEX` on a text column and the key: seconds | 9.8 (9.3–10.9) | 4.3 (4.1–4.5) |

About half of the saving during the shop's load is work that now happens after it. The last four rows predate the radix sort.

## What each change gained

Shares are from single profiles on a busy machine.

| Change | Gain |
| --- | --- |
| Runs stay packed, and their keys enter the filter of recent commits at the prepare, in batches | The filter was 6% of a store, decoding twice 5% and garbage collection 5%. It also ends the merge of each prepare with every open run, which is quadratic in the connections. |
| Compactions wait for 8 sublevels | 1,254 against 1,117 (1,067–1,203) thousand rows/s without it. CPU until idle was the same. Waiting for 16 gave 1,335 (1,262–1,397), too close to pay for with deeper lookups. |
| Writes wait at 24 sublevels, not 12; no cache warming during a load; 64 KiB file writes | Together, 134 to 117 CPU seconds on 3 stores |
| Bloom filters for inserts that share no seek | Random UUID keys: 22.7 to 14.8 CPU seconds for 1.2 million rows, together with the rows above |
| A filter of spilled keys | Their lookups were 65% of a store during a large `COPY`, and are 4% |
| Spilled intents resolved in key order, with range deletions | Not measured alone |
| A unique backfill without lookups | 42 to 27 CPU seconds. The count that validates the index already finds duplicates, and only then does a checked pass look for the key. |
| A backfill on up to 8 workers | Little on 3 stores, where the new index's one group is the limit. Not measured on a pre-split index. |
| Radix sort in the gateway | With hash buckets, from 29% of the gateway to 7% |
| Flushes of up to 32 MiB on many groups | Computed, not measured alone: on 1,200 groups, a 4 MiB flush gave each group about 25 index entries and a Raft round |

## Failures

- **Deferring compactions first gained almost nothing.** They then came in bursts that reached the write throttle, each stall
  looked like the end of the load, and the cache warmer took 16% of the stores.
- **Applying every large resolution off the Raft loop** cost throughput: 1,254 against 1,365 (1,322–1,420) thousand rows/s
  with it inline. Now only a group with spilled intents, or with 8 MiB in memory, leaves the loop. The table above predates that.
- **Doubling the write buffer** instead of letting `append` grow it saved 2% of the gateway, within the noise. Removed.

## Not built

- **SST ingest.** A transaction gives a group some thousand entries, and a file that small costs more than the memtable.
  Collecting many transactions first is a second memtable, and it needs a flush before each ingest ([intents](intents.md)).
- **Writing each row once.** A prepare that is open at another's resolution is stored whole in that checkpoint, which was up
  to 29% of the flushed bytes. A pointer into the Raft log would do, but truncation, snapshots and restarts would all have to follow it.
- **A `COPY` into an empty table as a backfill** under new index IDs would skip intents, but two such statements would conflict.
