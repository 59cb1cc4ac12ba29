# Twenty billion orders on 300 stores

`docs/capacity.md` has the machines and the figures of the [second attempt](#the-second-attempt). The sections before that one describe the first, which had 15 gateways.
Each number is one run of `peak` at 60,000 reads/s.

## Import

| Stores | Orders | Time | Notes |
| --: | --: | --: | --- |
| 6 | 400 million | 19.5 min | Fixed shards and one table at a time. A machine idled for about a minute at each barrier. |
| 30 | 2 billion | 14.7 min | Drivers claim parts, tables overlap, and three 4-core gateway machines also send. |
| 300 | 20 billion | 22.2 min | Sending took until minute 12. The last parts of `line_items` were finished only then, so no build overlapped it. |

On six stores, meta quadrupled the group count after the import, and the balancer began to move three quarters of the data under
load. Groups now double only above a mean of 16 GiB, and neither larger import was followed by a move.

## The first run did not hold the rate

It served about 55,000 reads/s at a mean latency of 210 ms, although 30 stores had done well at the same load per store. The same
work cost 0.1 of a core on the best machine, 0.35 on the median, and more than was available on a tenth of them. Those queued reads for 60 to 160 ms.

The first guess was the gateways' thresholds: a store counted as slow relative to the 90th percentile of all replies, which the slow
stores themselves had raised until the hedge delay was 100 ms. Using the median, and not hedging to busy replicas, did **not** restore the rate.
Even 50,000 reads/s built a backlog.

The cause was placement. Store IDs follow the order of registration, and placement broke ties by ID. Of the 19 slowest stores, 18 had IDs from 205 to 246, presumably
because they shared a host, and so dozens of groups had all three replicas among them. No choice of replica helps such a group, and a page touches
50 groups. Ties are now broken by a hash of the ID.

The running cluster was not imported again. A temporary meta build moved one replica of every group whose store IDs were within 70 of each other to a
random distant store of the same zone: 1,188 copies of 1.1 GiB in 4 minutes, without load. It ignored the stores' speed except for the order
of the copies. Two replicas of each group therefore stayed adjacent, which a new cluster avoids. **The hashed placement itself has not run at this size.**

## Gateway settings, after that change

12 s each, on restarted gateways. All held the rate. Latencies are those of `newest`, in ms.

| Hedge delay | Intervals of 100 ms per regained share | Writes/s per gateway, at most | p50 | p99, median gateway | Hedges per read |
| --- | --: | --: | --: | --: | --: |
| 3 × 90th percentile, as before | 3 | 10,000 | 81 | 244 | 0.93 |
| 6 × median | 3 | 10,000 | 67 | 164 | 0.90 |
| 3 × 75th percentile | 1, as before | 10,000 | 63 | 127 | 1.62 |
| 3 × 75th percentile | 3 | 10,000 | 53 | 112 | 0.90 |
| **3 × 75th percentile** | **12** | 10,000 | 48 | 91 | 0.41 |
| 3 × 75th percentile | 3 | 18,000 | 53 | 107 | 0.78 |
| 3 × 75th percentile | 12 | 18,000 | 51 | 90 | 0.56 |

All rows include two changes that were not measured alone: a slow store keeps one share instead of being avoided, and a request to a
store that still answers is hedged only to a replica with no known problem.

## What remained

- A request waits 19 ms for its turn in the gateway's rotation, and 5 ms for its reply. A page has two such stages. The bare prototype, at the same
  10,000 writes a second, has a p50 of 23 ms because it writes to 100 stores. Shed shares and hedges add stores of the other zones to Ordex's rotation:
  each gateway found a store silent about 70 times a second. Sending that traffic through few stores is the next thing to try.
  A higher cap did little, and the gateways used only 10 to 20% more writes under it.
- A store spends 29 µs per key, against about 16 for the prototype in an earlier run. Its profile is flat: a quarter is `io_submit`, and much of the rest is cache and TLB misses.
- On one machine, `peak` at saturation costs 1.2 to 2 times as much per read as its two main queries alone. That is unexplained.
- Not run at this size: moving 1,000 ranges, TLS, clients on their own machines, a delta at its budget, and a schema without hash buckets.

## Results of the first attempt

298 stores at c051fde, and gateways with the change of 066fec7.

### Load and latency

One run of `peak` at 60,000 reads/s for five minutes had no error and no wrong answer.

| Latency, ms | p50 | p99, median gateway | p99, all gateways | p99, worst gateway |
| --- | --: | --: | --: | --: |
| `newest` | 50 | 88 | 96 | 120 |
| `next_page` | 50 | 89 | 96 | 121 |
| `history` | 80 | 126 | 138 | 171 |
| `seller_page` | 92 | 168 | 176 | 212 |
| Checkout | 84 | 157 | 164 | 193 |

| Cost | |
| --- | --- |
| Busy cores | Stores 107, gateways 28, meta 2: 2.3 ms per read |
| Goodput per core | 265, since 60% of the reads met their limit |
| Per read | 61 keys or spans at the stores, 35 device reads, 2.3 socket writes |
| Inside a store | p50 1.1 ms, p99 15 ms; p99.9 of the median store 41 ms |

| Other loads | Result |
| --- | --- |
| 30,000 reads/s for 15 s | p99 on the median gateway: `newest` 48 ms, `history` 70 ms |
| 80,000 reads/s for 15 s | 72,700 a second are answered, and the rest refused with 53000 |
| A prototype with only transport and device reads, at 60,000 queries/s | p99 over all gateways: 48 ms (44–61), against 105 (90–109) for `newest`; medians of five alternating 8 s runs |

### Faults

All at 60,000 reads/s. No answer was wrong. Extra late reads are in seconds' worth of traffic, relative to the window before each fault.
About half of the reads are late without a fault, so small effects are within the noise.

| Fault | Occurrences | Failed reads | Extra late reads, 95% interval |
| --- | --: | --: | --- |
| A store is killed, and restarts after 5 s | 3 | 0 | -2.0 to 1.4 |
| A store is paused for 5 s | 3 | 0 | -0.5 to 1.9 |
| A gateway runs half of the time for 5 s | 3 | 0 | -0.8 to 1.3 |
| The meta leader is killed | 3 | 0 | -1.4 to 0.6 |
| An export for 15 s, at 42,000 rows/s; a stalled export | 1 each | 0 | 1.0; -2.1 |
| A zone's stores and meta member are cut off for 15 s | 1 | 123,000, dropped from the drivers' queues | 17 |

After a power loss on all machines under load, the write logs of all 26 runs verified: 3.6 million acknowledged orders. Only meta's directories
and the stores' Raft logs were on volumes that lose unsynced writes.

## The second attempt

Build f0bd916 had [reply-paced reads](../decisions/read-cover.md), cheaper keys and hashed placement. It held the rate at once. Against the first attempt, the p50 of `newest` fell from 50 to 30 ms,
its p99 on the median gateway from 88 to 62, hedges per read from about 0.5 to 0.06, and server cores from 137 to 115. Goodput per core rose from 265 to 487.
The changes were not measured alone at this size. The limits of 50 ms and 500 per core are still missed.

The import used most of the machine time, so the run lasted three minutes instead of five, and the prototype, the zone cut, the moves and most faults were not repeated.

| Minute | Event |
| --: | --- |
| 2 | Two machines had broken links to about 30 others. Senders idled half of the time, waiting for the slowest receivers. |
| 17 | 99.8% of the listed steps were done. |
| 17 to 25 | One slow store had fallen behind in all its groups. It discarded fetched files before it could append their entries, and its fetches starved its own builds. The check that precedes publishing kept choosing it, and held its only worker while waiting for its log. |
| 25 | Pausing that store for 7 s cancelled those calls. It was stopped after its last step. |
| 25 to 32 | `orders` was generated again, and 5,600 further steps were built. Stopping the store looked like the cause, but that many steps are the share of about 33 stores. Presumably they had been given up in minute 2, and the step count had omitted them. |

The stall is [fixed](../decisions/bulk-import.md), but the fix has not run at this size. A sender with broken links should not be able to make a job give up healthy stores; that is open.

The export ran at 78,000 rows/s, where the simulation without CPU costs gave over 500,000. It was not profiled.

### Rehearsals

300 store processes on 30 one-core machines, with one 8-core gateway at 4,000 reads/s, have the fleet's fan-out for a tenth of the cost. `newest` had a p50 and p99 of 31.5 and 90 ms with the old pacer,
and 24.7 and 68 with the new one. Windows of 48 and 110 writes gave 26 and 74, and 27 and 68. Seven further settings at 5,000 reads/s were not comparable, because the host withheld from 0.05 to 0.85 of the gateway's cores.
With two meta members on each one-core machine, that cluster fell into [an election storm](../decisions/meta-overload.md).

On 30 stores with 2 billion orders:

- `--fixed-threads` on the gateways gave a p99 of 37 and 72 ms, against 76 and 99 with adaptive threads. The gateways lost 0.3 and 1.0 cores in the former runs and 1.5 and 1.2 in the latter, so this shows nothing.
- A destroyed store still had 3 of its 12 groups under-replicated after 200 s, beside 737 open moves.
- Cutting off a zone's stores for 15 s left 6 reads waiting until their timeout. The fleet model showed such a bug too, and f9ef4d5 fixes it.
- Four occurrences of each short fault, while merges drained the delta and with `--balance`, gave these 95% intervals in seconds of traffic: a killed store -0.09 to 0.46, a paused one -1.5 to 0.4,
  a slowed gateway -1.4 to 1.7, the meta leader -0.7 to 0.7. Only the last is within its limit.
- In the first run with TLS, two of three drivers had a connection refused at their start although the gateways were listening. The cause is unknown.
- The first verification reported wrong rows, because the write logs of the TLS runs were on another machine. With all logs, 300,627 orders verified.
- 1,000 stores on these 30 cores formed a cluster, but overloaded the machines, and did not finish a small import in 100 s.
