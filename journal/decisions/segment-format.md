# The segment format

## Problem

A store of the full-size shop holds 200 million orders with one core, 4 GiB of memory and 24 GiB of disk. Pebble took 160 to 175 bytes
per order, which does not fit, and with data five times the memory a page cost twice PostgreSQL's CPU.

## Tuned Pebble with batched reads

Before replacing anything, Pebble got every advantage: 4 KiB index blocks, no filters, MinLZ, one timestamp, and a file system
that submits the reads of concurrent lookups together with AIO. 5 million orders with full-width keys, one core of a busy machine,
median and range of three rounds:

| Layout | CPU µs per key from the device | Bytes: order, item, index entry | Resident MB per GB |
| --- | --- | --- | --: |
| Pebble as released, with a 2 MiB cache that cannot hold its index | 138 (134-181) | 71, 18, 24 | 28.5 |
| Tuned Pebble, batches of 16 | 23 (23-31) | 66, 18, 18 | 11.8 |
| Tuned Pebble, batches of 50 | 19 (17-26) | | |
| Row-wise segment prototype, batches of 16 | 7.4 (6.4-8.6) | 45, 15, 16 | 2.2 |
| The same, batches of 50 | 6.1 (5.7-6.8) | | |

Tuning and batching give a factor of six, and segments another three. Neither fits the disks, so pages became columnar.

## Columns

`go test -run NONE -bench Tables ./internal/data/segment`, one run on a busy machine, when values had up to 48 cells:

| Table | Logical bytes | File bytes | Encode, ns | Scan, ns | Lookup, µs |
| --- | --: | --: | --: | --: | --: |
| Orders | 104 | 33.8 | 532 | 104 | 2.0 |
| Items | 22 | 6.0 | 185 | 39 | 1.5 |
| Index entries | 23 | 9.3-9.4 | 107-116 | 32-42 | 1.1 |
| Random `uuid` keys | 45 | 35 | 273 | 67 | 1.7 |
| Nearly incompressible bytes | 111 | 105 | 448 | 36 | 0.9 |
| 40 random columns | 247 | 228 | 2,100 | 894 | 4.3 |
| 200 random columns | 1,203 | 1,367 | 4,329 | 786 | 2.0 |

An order with its items and index entries takes 70.9 bytes. In the prototype, the generator's few streets and cities accounted for 11 of the
saved bytes: real addresses with irregular times and amounts gave 83, no FSST 114, and row-wise pages 173.

- Splitting all 40 columns doubled a lookup for 8% of the size, so the limit became 32 cells, and 16 for long rows.
- Wrong guess: that no table would grow by over 5%. Three rows of 1.2 KB leave an eighth of a page as padding. Larger pages would cost every lookup more.
- A page's checksum should cover the file's identity, but the file's name is a digest that is known only at its end. A salt derived from the first
  page would be equal for two versions of a range, so it is random. Equal input therefore gives different files, and replicas that merge separately never share one.
- FSST shrinks text at most eightfold, where Pebble's block compression had no such limit, so long cells try S2 first.
- The prototype turned Go's bounds checks into errors with `recover`. The decoder now checks what it indexes by, and fuzzing has found no panic.

## Filters on columns

Restoring every row and parsing it again made a cached scan slower than PostgreSQL's. Each conjunct that reads one stored column is now tested
on 64 cells at a time, once per dictionary code, and only matching rows are restored. Store CPU ms for 1 million orders, one run
each on a busy machine, beside PostgreSQL 18 without parallel workers:

| Query | Before | After | PostgreSQL, in the two runs |
| --- | --: | --: | --- |
| Count orders by amount | 216 | 70 | 102, 92 |
| Whole orders by amount | 300 | 138 | 118, 142 |
| Count orders by `LIKE` | 336 | 230 | 270, 304 |
| Items by price and quantity | 618 | 170 | 219, 252 |
| Sum over all items, without a filter | 610 | 576 | 181, 209 |

Aggregates and conditions on key columns still restore each row.
