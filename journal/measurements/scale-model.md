# The scale model where a row cache helps less

```sh
ordex bench scale-model --queries '100|uniform' --server-cores 8 --connections 16 --repeats 1 --duration 1500ms --warmup 300ms --max-cache-warmup 7s [--binary OTHER]
```

923b2079 and a development build of version 4 ran alternately on a 32-core AMD EPYC virtual machine. A cached benchmark used 20 other cores, and the same disk for its load.
The partition of caches was enabled. Each cell has all three runs, in order.

| Shop | Measure | Version 4 | 923b2079 |
| --- | --- | --- | --- |
| 100 orders per customer | `peak`: goodput at the highest rate within the limits, reads/s | 3,070, 3,560, 4,350 | 1,700, 1,910, 1,890 |
| | Goodput per core there | 1,100, 1,110, 1,550 | 886, 1,070, 1,120 |
| | p99 of `newest` when that rate was measured again, ms | 20, 20, 22 | 24, 21, 18 |
| | At 1,000 reads/s, CPU µs | 1,730, 1,680, 1,720 | 1,310, 1,440, 1,210 |
| | At saturation, reads/s | 2,340, 3,660, 7,590 | 2,380, 2,250, 2,520 |
| | KiB from the device per read there | 132, 92, 51 | 134, 142, 135 |
| 500, uniform customers | `uniform`: goodput at the highest rate within the limits, reads/s | 5,170, 9,350, 9,690 | 1,670, 1,420, 1,830 |
| | Goodput per core there | 1,630, 2,110, 2,450 | 913, 831, 985 |
| | p99 of `newest` when that rate was measured again, ms | 12, 17, 14 | 29, 60, 32 |
| | At 1,000 reads/s, CPU µs | 1,550, 1,620, 1,300 | 1,340, 1,170, 1,240 |
| | At saturation, reads/s | 2,230, 4,970, 11,000 | 1,920, 2,810, 2,510 |
| | KiB from the device per read there | 147, 85, 36 | 164, 147, 144 |

The warm-up was too short for the row cache. Saturation was measured first, and in the first two runs the later search often passed higher rates.
The low rate follows saturation by seconds, and the partition stays for a minute, which is the likely cause of its higher CPU.
