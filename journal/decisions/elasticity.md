# Growing, shrinking and spreading load in seconds

## Problem

A shop doubles its stores before a sale and halves them afterwards. With 20 million orders under `peak`, 6 stores became 12 in
177 s: 1.75 MiB/s for each new store, on a disk that a backup wrote at 350 MiB/s. Shrinking kept every group, so replicas per store doubled.
A hot range was first split after 151 s. `admin scatter` of 400,000 ranges made four moves a second on a busy machine.

## Growth

The limits were a fixed 4 MiB/s per core, one move per store, and no planning while any move ran.

| Option | Result |
| --- | --- |
| Split groups in place, then move replicas | Not built. A transaction that prepared before the split would commit in the wrong group, unless a split drained and switched as a move does. The same bytes must still reach the new stores. |
| Four times the fixed rate, four moves per store | 49 s in a prototype |
| Copies [paced by latency](bulk-pacing.md), four moves per store, planning beside running moves, files from all replicas (chosen) | See the runs below. The parts were not measured apart. |

Mistakes on the way:

- **One move per pair of groups and round.** It took a group's whole budget, so holding one move in a test left a sixth of the data in place. A move now ends at one largest range.
- **Stores that start together do not become usable together.** Each waits 5 s from its own first report. In between, six replicas were balanced onto the first
  ones, and the changes of leader cancelled five range moves. Replicas now wait as the creation of groups does.

Those 5 s, in which further stores may start, are part of every growth.

## Shrinking

Moving the replicas first and merging groups later copies data twice. Draining a group by range moves copies it once, and needs no new protocol.
The drop waits for the GC watermark, since it releases commit records that a read at a lagging replica may need. A backup can hold that for hours, so the
empty group's replicas leave the stores first. Until the drop, the remaining stores therefore have more replicas, all empty.

Draining four groups for one store of 300 would copy 20 replicas instead of 12, so a surplus of an eighth stays.

## Load

The first split waited for a mean over one minute, then two minutes of heat, and then halved one range. Those delays kept shifting hot keys from moving data. They now
apply only if the sampled keys repeat: 50 hot rows that change every 30 s still move nothing in the test.

CPU alone was not used as the trigger: in earlier measurements no store exceeded 0.3 cores, and idle cost is then a large part. Keys alone miss a store that reads from disk or has fewer
cores. So either makes a group hot. The CPU rule has been run only against the model in `balance_load_test.go`.

## Scatter

A small range was rewritten as a file of its own, which four stores synced: 1.6 million files. The small ranges of a move now share one. The scheduler also visited all
4,096 moves every 2 ms, and now pauses for ten times its last pass.

The first version wrote the shared file whenever a request was full, including in the middle of the scan of the delta, whose cursor it reused. That garbled
versions in moves with small settled ranges and over 1 MiB of recent ones. One of 30 simulation seeds found it as error XX001, and did not repeat it in six
reruns. The first guess, a resume key returned as a row, was wrong: the odd last byte was what remained of the previous, longer key.

## Runs

`ordex bench resize` on 4 cores of a busy machine, one run each, without a failed request:

| Version | Stores, orders, reads/s | Growth | Shrinking | Until the groups are dropped |
| --- | --- | --: | --: | --: |
| Fixed copy rate | 6, 2 million, 300 | 18 s | 14 s | Over 30 s |
| Paced copies; the waits for commit records and for the watermark overlap | 6, 2 million, 300 | 20 s | 13 s | 24 s |
| Final, at a load average of up to 300 | 30, 1 million, 100 | 65 s | 42 s | 3 s |

The p99 missed its limits during the moves in all three, and in two of them before the moves too. A comparison at 20 million orders, with four clusters at once on 8 cores
each, reached its timeout of 300 s before it printed a result.

## On machines

[Thirty one-core stores](../measurements/sale-rehearsal.md) under `sale` gave away 5.5 MB/s each, so growth would have taken 21 minutes. Their bulk share stood at its minimum, and listing cached keys for the
new stores, as an urgent task, took 18% of their CPU. With half the charge per copied byte and that task not urgent, the second half moved at 11 MB/s. The two were not measured apart.
The first half had 49,566 failed requests and a `newest` p99 of 1.8 s, and the second none and 329 ms. The stores had restarted in between, with empty caches and thus fewer keys to list.
