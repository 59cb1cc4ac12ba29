# What the fixes after d01c3c0 cost the main job

Each `bug-*.md` has the cost of its own fix. This file has their sum.

## Cached

`ordex bench peak --repeats 1 --duration 2s --max-cache-warmup 5s --store-flag=--memory-limit=4GiB`, on an otherwise idle virtual machine with
32 AMD EPYC cores. The two commits alternated, and no run is omitted. In the third pair the host was busy, and PostgreSQL fell by as much.

| Commit | Goodput per core | Goodput, reads/s | p99, ms |
| --- | --- | --- | --- |
| d01c3c0 | 4,860; 4,430; 3,710 | 42,300; 40,200; 24,000 | 14.8; 36.7; 12.2 |
| 432d8b9 | 4,650; 4,780; 3,740 | 36,800; 41,400; 25,100 | 12.0; 14.8; 21.3 |

The differences are within the noise. 432d8b9 has the fixes to moves, repair, transactions and the catalog, and the first ones to the planner.
It lacks those to sequences, sessions, symbol tables and the deletion of intents.

## From disk

Not measured.
