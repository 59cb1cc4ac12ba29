# The partition of caches between replicas

## Problem

With [compact records](row-cache.md#where-the-remaining-device-reads-go), a read of `peak` still needed 13 device reads in the scale model, nearly all for lack of memory. A gateway reads from its own zone,
so the three replicas of a row either cache the same rows, or two of them cache nothing.

## Options

| Option | Why not |
| --- | --- |
| Always read a key from one fixed replica | A page takes up to three times the requests, and a round trip between zones. Cached data and low rates gain nothing |
| A flag that is off by default | Whether it pays depends on the rate |
| Switch on the service time of replies alone | Busy cores and a cold start look the same, and would partition a cluster whose data fits |
| Switch off when the misses stop | The partition itself stops them, so it would oscillate |
| By group, without a hash of the key | A small cluster has few groups of uneven size |

Those were reasoned, not measured. A reply now counts its device reads if the store's caches are full. A gateway starts the partition when such requests queue, and ends it when the rate has fallen to half of that at the start.
Blocks of 4,096 consecutive IDs share a replica, so that the page caches are divided too.

## Result

Three stores with caches of 16% of the data, 128 closed-loop clients, and four cores of a machine at one to three times its cores' load, with a shared disk. One run each from empty caches: 4 s of `newest` after 14, and then 8 s of `peak` after 18.
Trust the counts more than the rates.

| Orders per customer | Mix | Device reads: without, with | CPU µs per read | Reads/s |
| --: | --- | --- | --- | --- |
| 500 | `peak` | 14.5, 5.8 | 537, 370 | 4,700, 7,900 |
| 500 | `newest`, uniform | 12.3, 0.5 | 337, 222 | 7,100, 9,200 |
| 100 | `peak` | 30.8, 12.2 | 905, 638 | 2,000, 4,800 |
| 100 | `newest`, uniform | 35.9, 11.3 | 617, 506 | 2,600, 5,900 |

Without the partition, the second row was still warming up: those rows fit one store. Part of each rate comes from the cores of the other two stores, which a cluster with gateways in all zones already uses.

## Limits

- The bound of 12 stores is a guess between the 3 that were measured and a wide cluster, in which a read cost 1.8 times the CPU on 96 stores as on 12.
- Gateways decide separately. One that does not partition fills the caches of its zone with all rows.
- If a slow disk starts the partition at a rate below which the traffic never halves, it lasts until the gateway restarts.
