# Twenty billion orders on 300 stores

`docs/capacity.md` has the machines and the final figures. Each number here is one run of `peak` at 60,000 reads/s.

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

## What remains

- A request waits 19 ms for its turn in the gateway's rotation, and 5 ms for its reply. A page has two such stages. The bare prototype, at the same
  10,000 writes a second, has a p50 of 23 ms because it writes to 100 stores. Shed shares and hedges add stores of the other zones to Ordex's rotation:
  each gateway found a store silent about 70 times a second. Sending that traffic through few stores is the next thing to try.
  A higher cap did little, and the gateways used only 10 to 20% more writes under it.
- A store spends 29 µs per key, against about 16 for the prototype in an earlier run. Its profile is flat: a quarter is `io_submit`, and much of the rest is cache and TLB misses.
- On one machine, `peak` at saturation costs 1.2 to 2 times as much per read as its two main queries alone. That is unexplained.
- Not run at this size: moving 1,000 ranges, TLS, clients on their own machines, a delta at its budget, and a schema without hash buckets.
