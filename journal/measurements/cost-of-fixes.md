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

Two further series include the fixes to memory, cancellation and blocked disks. The first used the same command, and also loaded the shop:

| Commit | Goodput per core | p99, ms | Loaded rows/s, millions |
| --- | --- | --- | --- |
| d01c3c0 | 4,400; 3,010; 4,120 | 11.4; 84.6; 21.3 | 5.5; 4.9; 4.7 |
| 79e8330 | 1,490; 0; 4,210 | 208; 343; 13.8 | 4.8; 4.9; 4.8 |

Each figure is one sample of 2 s at the highest rate that had met the latency limits, and goodput counts only what meets them again. Two of the three
samples of 79e8330 missed, for a reason that was not found. The second series therefore took three samples in each run, with `--repeats 3`:

| Commit | Goodput per core, median of each run | Goodput, reads/s | p99 of all nine samples, ms | CPU µs per read at half of the saturating rate |
| --- | --- | --- | --- | --- |
| d01c3c0 | 4,150; 4,130; 4,550 | 37,600; 36,900; 39,000 | 12.7 to 160 | 248; 282; 246 |
| f760856 | 3,880; 4,290; 4,690 | 31,900; 34,300; 40,800 | 10.4 to 28.5 | 269; 254; 240 |

Here the CPU per read shows no cost. In two runs f760856 met the limits only up to 70% of its saturating rate, where d01c3c0 always reached 80%.

## From disk

`ordex bench disk --queries 'peak.*reads/s' --connections 32 --server-cores 4 --max-cache-warmup 1s --duration 3s --repeats 1 --disk-data-dir DIR`, on an otherwise idle
virtual machine with 32 AMD EPYC cores. The commits alternated, each on data that it had loaded in its first run. No run is omitted. CPU includes the kernel's threads.

| `peak` | d01c3c0 | 0cb5dde |
| --- | --- | --- |
| At saturation, CPU µs per read | 801; 994; 760; 883 | 842; 777; 880; 839 |
| At saturation, reads/s | 2,590; 2,010; 2,640; 2,320 | 2,300; 2,500; 2,250; 2,390 |
| The same for PostgreSQL with direct I/O in that run | 2,090; 2,150; 2,500; 2,120 | 1,890; 2,160; 1,920; 1,910 |
| At 20% of PostgreSQL's rate, CPU µs per read | 1,490; 1,620; 1,200; 1,490 | 1,610; 1,510; 1,690; 1,560 |
| At 50% | 1,170; 1,220; 1,020; 1,020 | 1,200; 1,140; 1,300; 1,130 |
| At 80% | 972; 1,050; 875; 964 | 1,070; 971; 1,090; 1,120 |
| At 80%, p99 ms | 10; 26; 13; 11 | 13; 11; 11; 12 |

At saturation the medians of CPU are equal. Below it those of 0cb5dde are 6 to 12% higher, with overlapping ranges. Its offered rates were about 10% lower,
and a lower rate costs more per read, so these runs neither show nor exclude a cost of that size.
