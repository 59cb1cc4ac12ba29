# How many processors a process runs

**Problem.** From disk, at a few thousand pages a second, the gateway spent 230 to 390 µs on a page that costs it under 80 at saturation.
Whenever a goroutine becomes runnable beside an idle processor, Go wakes a thread, and the work then also moves to a core with cold caches.
`--gomaxprocs 1` for every process [saved a quarter](device-reads.md#what-went-wrong) but doubled the p99. The gateway's
[controller](client-socket.md#runtime-settings) stopped at three processors, and the other roles had none.

**Change.** All roles share the controller (`internal/base/node/processors.go`). It samples every 50 ms, or with the other idle timers below 5% of a core.
It doubles the count at once, and shrinks it after 250 ms. A shrink that is undone within 8 s doubles that delay, so recurring bursts lack
processors in under 1% of the samples. Gateways and meta members go down to one processor, and stores to two.

The count now [follows the queue](cached-pages.md#processors) as well as the utilization, and usually grows by a quarter.

## Measurements

10 million orders, three stores of 160 MiB, all servers on four cores. Other programs used the same disk, so latencies are noisy.
`peak` at 600 reads/s, in runs of 4 s, without the first run after each start. CPU µs per read:

| Least processors: gateway, meta, store | Gateway | Meta | Stores | p99 of `newest`, ms |
| --- | --- | --- | --- | --- |
| 3, 2, 2 (before) | 726, 703, 742 | 304, 299, 315 | 1,212, 1,189, 1,244 | 12, 11, 45 |
| **1, 1, 2** | 467, 488, 490 | 261, 286, 285 | 1,097, 1,156, 1,271 | 9, 23, 20 |
| 1, 1, 1 | 485, 531, 488, 514, 515, 544 | 295-330 | 1,067, 1,201, 1,099, 1,235, 1,232, 1,249 | 36, 10, 49, 12, 12, 11 |
| 1, 1, 1, with log syncs through AIO | 558, 514, 551, 552, 559, 539 | 308-338 | 1,217, 1,152, 1,175, 1,218, 1,417, 1,225 | 117, 36, 11, 22, 49, 15 |

So nearly all of the gain is the gateway's third. The guess that stores would gain as much was wrong: their read path wakes no other goroutine anyway.
One processor gave them no measurable gain under `peak`, and the worst tails, so they keep two.

With one client, in single runs, a page cost the gateway 550 µs against 1,048 with `--fixed-threads`, and meta 242 against 410.

## What remains

- A gateway at about half a core can stay at either count. In one run side by side, a read cost 355 µs in one gateway and 445 in another with the same
  code, probably for that reason.
- With one client and cached data, 46% of the gateway's profile is the kernel switching tasks and waking other processes. A fresh snapshot needs
  three of five meta members, so that query takes four writes and wakes four other processes.
