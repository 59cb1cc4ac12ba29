# What the fixes after 0.4 cost

Each bug's file has the cost of its own fix. This file has their sum, up to the commit "Let a failed start expire nothing, and list only backups".
It alternated with f912c521 on an otherwise idle virtual machine with 32 AMD EPYC cores. Each cell has all three runs, in order.

```sh
ordex bench peak writes export --queries '^Checkout, (16|128) ' --orders 1000000 --export-orders 500000 --stores 3 --repeats 1 \
  --duration 3s --max-cache-warmup 4s --store-flag=--memory-limit=4GiB --gateway-flag=--memory-limit=4GiB
```

| Measure | f912c521 | With the fixes | Ratio of the medians |
| --- | --- | --- | --: |
| `peak`, goodput per core | 5,010; 4,410; 4,210 | 4,410; 4,510; 3,920 | 1.00 |
| `peak`, goodput, reads/s | 32,100; 31,000; 25,400 | 25,400; 28,300; 27,200 | 0.88 |
| The same for PostgreSQL in that run | 31,700; 32,800; 26,000 | 29,400; 30,200; 30,600 | 0.95 |
| Checkouts, 16 clients, per second | 1,700; 1,790; 1,660 | 1,760; 1,630; 1,720 | 1.01 |
| Checkouts, 128 clients, per second | 6,920; 7,610; 7,190 | 6,800; 6,770; 6,890 | 0.95 |
| The same for PostgreSQL with standbys in that run | 9,130; 9,550; 9,450 | 8,860; 8,680; 9,360 | 0.94 |
| First export after the load, thousand rows/s | 420; 471; 405 | 384; 399; 362 | 0.91 |
| A later export, thousand rows/s | 777; 617; 663 | 739; 672; 780 | 1.11 |
| Insert a row and read it, transactions/s | 3,150; 3,110; 3,060 | 2,450; 2,510; 2,800 | 0.80 |

The last line is `pgbench -M prepared -c 16 -j 2 -T 4` on `ordex local --cores 8`, with `BEGIN`, an `INSERT` of a random key, a `SELECT` of it and `COMMIT`.
Its loss is expected: a transaction replicates a deferred write before it reads it.

The first export is slower in each pair, and its cause was not traced. The checkouts of 128 clients are too, but PostgreSQL fell by as much in those runs.
The ranges of the others overlap, so three short runs neither show nor exclude a cost of a tenth. Writes to published tables, which are logged twice, were not measured.

## With the later fixes

The same command, with fcff79ac. The host withheld 205 s of CPU in the third run of f912c521, and 339 s in the second of fcff79ac, which also halved PostgreSQL's checkouts.

| Measure | f912c521 | fcff79ac | Ratio of the medians |
| --- | --- | --- | --: |
| `peak`, goodput, reads/s | 30,300; 33,700; 17,400 | 27,600; 9,670; 4,450 | 0.32 |
| Checkouts, 16 clients, per second | 1,720; 1,900; 1,820 | 1,840; 1,280; 1,830 | 1.01 |
| Checkouts, 128 clients, per second | 7,510; 7,470; 6,630 | 7,210; 3,940; 7,000 | 0.94 |
| First export after the load, thousand rows/s | 448; 424; 341 | 473; 355; 420 | 0.99 |
| A later export, thousand rows/s | 624; 617; 808 | 620; 671; 672 | 1.08 |
| `peak` alone, four further runs with 0eb44829: goodput | 25,900; 26,700; 28,400; 29,200 | 23,900; 20,600; 25,500; 25,600 | 0.90 |
| CPU per read in those, at half of the closed-loop rate, µs | 249; 232; 206; 203 | 271; 248; 244; 215 | 1.12 |

The 4,450 is unexplained: on a quiet host, the search for the rate met two misses of a latency limit in a row, and stopped at its first step.
The four further runs were made for that reason, and did not repeat it. They show that `peak` costs about a tenth more than in 0.4, in each pair. Its cause was not traced.

The same command, with e68a6225, which has the fixes of claims, escrow waits and the times of commits:

| Measure | f912c521 | e68a6225 | Ratio of the medians |
| --- | --- | --- | --: |
| `peak`, goodput, reads/s | 27,100; 30,700; 31,100 | 25,200; 27,100; 21,700 | 0.82 |
| `peak`, goodput per core | 4,550; 3,960; 5,060 | 4,700; 4,750; 4,520 | 1.03 |
| Checkouts, 16 clients, per second | 1,630; 1,860; 1,800 | 1,920; 1,710; 1,820 | 1.01 |
| Checkouts, 128 clients, per second | 6,830; 7,490; 7,040 | 6,810; 6,870; 7,120 | 0.98 |
| First export after the load, thousand rows/s | 349; 426; 514 | 425; 447; 464 | 1.05 |
| A later export, thousand rows/s | 764; 686; 883 | 686; 626; 627 | 0.82 |

The same command, with 57cc351e, which has the reports of clocks and the fixes of volatile calls. The host withheld under 3 s of CPU in each run.

| Measure | f912c521 | 57cc351e | Ratio of the medians |
| --- | --- | --- | --: |
| `peak`, goodput, reads/s | 27,000; 32,500; 27,100 | 21,100; 4,350; 27,400 | 0.78 |
| The same for PostgreSQL in that run | 35,000; 32,300; 31,400 | 30,500; 29,600; 32,400 | 0.94 |
| Checkouts, 16 clients, per second | 1,690; 1,810; 1,710 | 1,650; 1,780; 1,720 | 1.01 |
| Checkouts, 128 clients, per second | 6,640; 6,880; 6,950 | 6,870; 6,950; 6,860 | 1.00 |
| First export after the load, thousand rows/s | 425; 375; 389 | 404; 410; 433 | 1.05 |
| A later export, thousand rows/s | 793; 725; 771 | 659; 663; 670 | 0.86 |

The 4,350 resembles the 4,450 above. So `peak` collapsed on a quiet host in 2 of the 16 runs with fixes, and in none of the 16 of f912c521. Its cause was not traced.

The same command, with 2a7338d9, which checks a store's memory during writes and allocates less for flushes. The host withheld under 2 s of CPU in each run, and `peak` did not collapse.

| Measure | f912c521 | 2a7338d9 | Ratio of the medians |
| --- | --- | --- | --: |
| `peak`, goodput, reads/s | 27,600; 27,300; 28,100 | 25,200; 26,200; 27,100 | 0.95 |
| The same for PostgreSQL in that run | 35,600; 31,400; 32,900 | 32,400; 34,900; 37,500 | 1.06 |
| Checkouts, 16 clients, per second | 1,740; 1,860; 1,660 | 1,780; 1,850; 1,810 | 1.04 |
| Checkouts, 128 clients, per second | 6,950; 7,420; 7,120 | 6,630; 6,930; 7,160 | 0.97 |
| First export after the load, thousand rows/s | 360; 393; 392 | 494; 500; 376 | 1.26 |
| A later export, thousand rows/s | 802; 751; 848 | 617; 605; 812 | 0.77 |
