# Rehearsing the sale on machines

## Question

Deferred writes, escrow, the row cache, the dispatcher and admission have run only over loopback, where a message is cheap. In the sale at full size, a gateway sends
10,000 reads a second to 100 stores and 830 transactions to 300, and a store has one core for its share and for its tunnel. Does each machine carry that load,
and if not, what is the bottleneck? Does the procedure work unattended?

The smallest cluster that answers it is a quarter of the fleet: three 8-core gateways, one per zone, and 75 one-core machines. With four store processes on each, a gateway has
the fleet's fan-out and a machine the fleet's keys and messages. With one, a store has the fleet's load. The fleet lies between the two.

Thirty stores with 2 billion orders have the fleet's data and load per store. They answer how fast its caches warm, and what a lost zone, the export and growth to sixty cost.

## Method

Each figure is one run of 8 to 15 s unless stated. A p99 is the median gateway's, and "timeouts" means that failed requests decide it. The hosts withheld up to 3.5 cores of a gateway.
[Capacity](../../docs/capacity.md#the-sale) has the final runs. The clusters cost 150 core-hours.

**Four stores per machine were a bad model.** Each process takes its own minimum share for merges and has its own heartbeats, so `peak` at 15,000 reads/s fell to 2,174, and even the prototype
took 456 ms at 30,000. The final model gives 100 stores one zone name. Each gateway then reads all of them, and every machine has the fleet's rate of messages.

## Thirty stores, a tenth of the fleet

| Data, build | Load, reads/s | Served reads/s, writes/s | `newest` p50, p99 | Checkout p50, p99 | Busy cores of the stores' machines |
| --- | --- | --- | --- | --- | --: |
| 60 million orders, before the changes | 6,000, no writes | 6,016 | 21, 45 | | 11.9 |
| | 12,000, no writes | 12,013 | 29, 60 | | 14.9 |
| | Only writes | 1,000 writes | | 80, 273 | 19.1 |
| | `peak`, 6,000 | 6,002, 301 | 28, 68 | 67, 109 | 17.7 |
| | `sale`, 6,000 | 6,022, 498 | 37, 102 | 95, 175 | 20.7 |
| | 9,000 | 9,022, 730 | 58, 138 | 110, 210 | 22.1 |
| | 12,000 | 8,817, 806 | 124, 291 | 127, 292 | 21.6 |
| 2 billion, cold, before | `sale`, 6,000 | 6,039, 499 | 46, 113 | 111, 198 | 20.6 |
| | 9,000; 12,000 | 7,844, 753; 4,655, 656 | Timeouts | 166, 2,497; timeouts | 22.7; 20.2 |
| Cold, after | 6,000 | 6,064, 504 | 66, 243 | 135, 227 | 20.7 |
| | 9,000; 12,000 | 7,761, 761; 7,985, 1,004 | Timeouts | 159, 250; 195, 325 | 22.2; 22.3 |
| After 18 minutes of load | 6,000 | 5,994, 507 | 31, 90 | 85, 186 | 19.0 |
| | 9,000; 12,000 | 8,590, 741; 8,949, 914 | 151, 314; timeouts | 161, 260; 177, 299 | 21.3; 21.9 |

The import took 11.9 minutes. A read needed 46 device reads when cold, and 31 after those 18 minutes. Finally 529,967 logged orders verified, and the audit of 628,261 passed.

## One hundred stores, a third of the fleet

| Four gateways | Served reads/s, writes/s | `newest` p50, p99 | Checkout p50, p99 | CPU per read, ms |
| --- | --- | --- | --- | --: |
| Prototype at 20,000; at 40,000 | All | 57, 269; 86, 708 | | |
| Prototype at 20,000, with 10 writes every 0.8 ms | All | 70, 253 | | |
| 923b2079, `peak` at 20,000, without foreign keys | 20,007, 995 | 48, 138 | 111, 213 | 1.65 |
| After the upgrade, with the sale's foreign keys | 19,992, 1,002 | 74, 189 | 142, 274 | 1.96 |
| `sale` at 14,000 | 13,988, 1,168 | 62, 134 | 188, 285 | 2.64 |
| At 20,000, while one gateway lost 3.5 cores | 18,581, 1,651 | 84, 168 | 216, 372 | 2.31 |
| At 26,000 | 24,958, 2,141 | 118, 312 | 283, 505 | 1.95 |

The foreign keys nearly double the log entries, so the two runs of `peak` do not compare the builds. With six gateways, the five pairs of 12 s gave p50s of 42, 56, 53, 53 and 48 ms against the prototype's
28, 35, 38, 32 and 35, and p99s of 105, 125, 118, 125 and 117 against 140, 232, 147, 141 and 115. `peak` cost 2.07 ms per read. Without writes, `newest` took 33 and 75 ms.

## The bottleneck

A checkout takes nine lock calls and prepares in ten groups, of which four hold only the lock of a foreign key's parent. Among many stores those messages share no write, and each costs a store's machine
about as much as several keys. Decisions now wait for the next request, which took the gateways' other writes per transaction from 18.8 to 14.1 on 30 stores. The stores' load did not change measurably.

| Not built | Estimated saving | Why not |
| --- | --- | --- |
| No prepare in a group that has only locks | A quarter of a checkout's cost | A new leader would have to register its term in meta before it grants a lock. |
| Checking parents at the commit, without locks | Nearly half | A parent's deletion would fail the child instead of waiting for it, unlike PostgreSQL. |
| Lock calls in the rotation of reads | An eighth | Only a third of the leaders are in the zone, and each of five rounds would wait. |

The rehearsal also changed [sell-outs](../decisions/escrow.md#sell-outs-on-machines), [admission](../decisions/overload.md#on-a-wide-fleet), [growth](../decisions/elasticity.md#on-machines) and
[the export](../decisions/spilling.md#workers-on-a-fleet).

## Mistakes and open questions

- Two series overlapped for 40 s with the same shards, and reported each other's updates as about 1,500 wrong answers, all from the first second of the overlap on. The write logs up to then could not be verified.
  A host now refuses a second job.
- A second import into emptied directories was skipped, because the output directory still had the first one's record.
- Twice an export returned no row, once for 20 s and once with 53400 under a small `temp_file_limit`. Presumably the plan sorted, since the seller had 2 to 3% of those small shops.
- Near saturation, a read causes 0.4 to 0.6 hedges and one retry. Whether fewer would raise the capacity was not tried.
