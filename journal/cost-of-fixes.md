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

A second series, on another such machine, has all fixes up to fcedc48:

| Commit | Goodput per core | The same for PostgreSQL in that run | Goodput, reads/s | p99, ms |
| --- | --- | --- | --- | --- |
| d01c3c0 | 3,930; 3,750; 4,120 | 2,640; 2,250; 2,530 | 32,200; 30,100; 34,200 | 23; 15; 15 |
| fcedc48 | 3,520; 4,260; 3,250 | 1,650; 2,730; 2,170 | 27,900; 36,100; 25,800 | 13; 14.8; 16 |

The median per core is 10% lower, but the ranges overlap, and PostgreSQL's median in those runs is 14% lower. These runs neither show nor exclude a cost of that size.

## From disk

Not measured.
