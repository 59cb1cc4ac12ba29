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
