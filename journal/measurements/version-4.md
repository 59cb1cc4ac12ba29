# Version 4 on one idle machine

Earlier series disagreed: 5,040 or 3,240 checkouts a second, and 0.87 or 0.56 of PostgreSQL's rate for cached `newest`. They had different builds, run lengths and hosts.
These runs repeat them with the code of 0cc74a10, on 32-core AMD EPYC virtual machines that ran nothing else. The [manual](../../docs/performance.md) has the methods.

## Cached

| Three runs | Ordex | PostgreSQL |
| --- | --- | --- |
| `newest` at saturation, thousand a second | 143, 159, 161 | 77.5, 84.0, 83.0 |
| CPU µs | 76.4, 69.5, 67.7 | 150, 139, 141 |
| With 64 clients, thousand a second | 61.5, 65.5, 66.6 | The same |
| CPU µs | 93.6, 83.6, 85.3 | The same |
| `history` at saturation, thousand a second | 95.8, 102, 95.4 | 22.8, 26.8, 26.4 |
| CPU µs | 120, 115, 122 | 518, 443, 449 |
| With 64 clients, thousand a second | 52.7, 51.8, 54.3 | The same |
| CPU µs | 151, 152, 147 | The same |
| A unique key, thousand a second | 55.8, 67.2, 63.2 | 148, 155, 145 |
| CPU µs | 52.8, 52.8, 56.2 | 59.1, 56.2, 59.8 |
| `peak`, goodput per core | 4,510, 4,560, 4,230 | 2,880, 2,850, 2,760 |
| Goodput, thousand a second | 38.3, 42.2, 40.4 | 26.9, 27.3, 26.4 |
| p99 ms | 12.6, 25.0, 36.8 | 2.89, 2.67, 3.02 |

The runs of 923b2079 in this series ended at once, because they were given a scenario that it lacks.

## Writes

Each run loads new servers, and each script runs for 8 s. The last four scripts share one cluster, in this order. No transaction failed.

| Per second | 923b2079 | PostgreSQL beside it | 0cc74a10 | PostgreSQL beside it |
| --- | --- | --- | --- | --- |
| Checkouts, 1 client | 104, 89, 93 | 423, 428, 431 | 257, 238, 294 | 437, 451, 447 |
| 16 clients | 319, 326, 306 | 4,622, 4,606, 5,079 | 1,781, 1,755, 1,808 | 4,799, 5,231, 4,908 |
| 128 clients | 2,087, 1,740, 1,992 | 5,048, 4,886, 5,530 | 5,024, 4,804, 4,308 | 4,732, 4,563, 4,458 |
| One product | 85, 91, 84 | 346, 424, 363 | 266, 226, 241 | 394, 333, 414 |
| Queue | 475, 662, 662 | 3,829, 4,775, 4,365 | 1,743, 552, 4,695 | 3,509, 3,405, 3,827 |
| `INSERT` | 15,090, 15,723, 14,785 | 20,690, 22,916, 18,834 | 13,835, 15,128, 13,970 | 19,465, 16,178, 18,713 |
| `UPDATE` | 12,615, 11,887, 12,170 | 19,014, 20,546, 18,119 | 14,443, 12,383, 13,412 | 17,879, 15,439, 15,837 |

The queue's two slow runs had a p99 of 1.0 and 1.7 s, against 55 ms in the third. Eight consecutive runs on one new cluster, on six cores of a busy machine and without
the preceding script, gave 2,878 to 3,940 a second. The cause of the slow runs is not known.

## From disk

923b2079 loaded the shop, and both binaries then opened that directory in turn, **without `admin upgrade`**. So this series shows the new binary with the protocols and files of version 3.
The first run of 923b2079, which included the load, was killed near its end, presumably for lack of memory. Only the last rows of each run's table were kept.

| CPU includes kernel threads | 923b2079 | New binary | PostgreSQL beside the new binary |
| --- | --- | --- | --- |
| `peak` at 50% load, CPU µs | 1,280, 1,210 | 1,210, 1,360, 1,220 | 2,750, 2,970, 3,230 |
| p99 ms | 6.7, 6.4 | 6.8, 7.2, 7.1 | 13, 14, 17 |
| At 80%, CPU µs | 1,110, 1,090 | 1,110, 1,140, 1,140 | 2,640, 2,470, 2,650 |
| p99 ms | 7.8, 8.0 | 13.2, 10.1, 9.2 | 145, 23, 32 |
| `newest`, rewritten for PostgreSQL, CPU µs | 625, 803 | 723, 779, 834 | 1,800, 2,170, 2,280 |
| `newest` at saturation, CPU µs; from here on PostgreSQL has direct I/O | 564, 812 | 720, 767, 697 | 1,390, 1,330, 1,340 |
| `history` at saturation, CPU µs | 725, 806 | 802, 873, 789 | 2,490, 2,340, 2,170 |
| `peak` at saturation, CPU µs | 791, 948 | 1,040, 906, 927 | 1,860, 1,990, 1,690 |
| Reads/s | 2,480, 2,240 | 2,180, 2,460, 2,620 | 1,940, 1,860, 2,250 |
| Export, thousand rows/s; PostgreSQL with its page cache | 213, 231 | 191, 170, 162 | 514, 527, 486 |

With 220 MB per store, pages gain nothing over 923b2079, and the export on 4 cores is a quarter slower.

## Reports

| Three runs of 5cbfca24, time relative to PostgreSQL | |
| --- | --- |
| Geometric mean of 25 | 0.90, 0.88, 0.86 |
| `list_page`; `list_total` | 0.55, 0.54, 0.60; 0.04, 0.04, 0.03 |
| `by_product`; `seller_payouts` | 2.58, 2.04, 2.23; 2.96, 3.10, 2.89 |
| `inactive_riders`; `revenue_by_city` | 2.94, 3.23, 3.72; 6.47, 4.95, 6.36 |

The cached export gave 458,000, 475,000 and 451,000 rows/s, against PostgreSQL's 1,100,000, 1,190,000 and 357,000. [An earlier single run](../decisions/spilling.md#measurements) gave 710,000 against 418,000,
so its ratio of 1.7 rested on a slow run of PostgreSQL. The export's plan and the rule for [starting workers](../decisions/spilling.md#workers-on-a-fleet) have changed since; which of them costs a third here was not isolated.
