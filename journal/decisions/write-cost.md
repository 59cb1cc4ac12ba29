# Wake-ups, exchanges and fsyncs per commit

The group commit below was [replaced](commit-rounds.md).

## Problem

With 8 clients, a checkout cost 6 times PostgreSQL's CPU. At 100 pipelined checkouts a second, about the write rate of `peak` from disk,
one cost 6 to 9 ms and 110 context switches. No function was prominent in the profile: a switch costs 50 to 70 µs on the test machine.

| Least work of a lone checkout with two `INSERT`s | Socket writes between nodes | Fsyncs |
| --- | --: | --: |
| Snapshot (twice unless pipelined) | 6 | |
| Prepare, twice | 5 each | 2 each |
| Commit | 6 | 3 |

Pipelined, that is 22 writes and 7 fsyncs, and so about 30 wake-ups. Concurrent transactions could share all of them.

## Method

Five meta members, three stores, a gateway and pgbench on six cores of a shared virtual machine, in alternating runs of 2 s. Its speed varied
by a factor of two between sessions, so compare figures only within a table. CPU is that of the server processes, unless stated.

## Group commit

Writes used the pacer of reads. It measures its interval from the last flush, which a round of replication outlasts. So the first session
of a batch left alone, and the sessions stayed spread over the phases of a transaction.

| 8 clients | Fsyncs per commit | CPU µs | Commits a second |
| --- | --- | --- | --- |
| One pacer | 2.9 | 1,430 | 982 |
| A second pacer for commits, with two sets of costs (not kept) | 1.7, 1.5 | 1,500, 1,524 | 650, 522 |
| One pacer, measured again later | 3.1, 3.0 | 2,677, 2,277 | 384, 486 |
| Waiting for the sessions that are known to be coming | 0.97, 0.95 | 1,397, 1,222 | 633, 748 |

The minimum is 7/8 of an fsync. An open loop gains little, since its sessions do not come back: 1,673 µs against 1,623 at 600 a second (one run).
On one-core stores, which space their rounds, a checkout's median rose from 44 and 48 ms to 59 and 54 over all changes here.

With many clients in one phase, the gateway and the stores took turns. A batch of 32 now leaves at once:

| | Commits a second: unlimited | 32 | CPU µs: unlimited | 32 |
| --- | --- | --- | --- | --- |
| 64 clients | 2,421, 2,793, 2,275 | 3,036, 2,825, 2,789 | 530, 413, 528 | 538, 509, 510 |
| 128, pipelined | 3,432, 4,069, 3,604 | 4,454, 4,583, 4,295 | 510, 363, 456 | 476, 485, 542 |

## Fsync through AIO in every process

A blocking `fdatasync` wakes the Go runtime's monitor thread and a second thread. One-core stores already [avoided that](fleet-tail.md).

| 100 pipelined checkouts a second | Switches per commit | Processes, ms | With kernel workers, ms (another session) |
| --- | --- | --- | --- |
| `12b8fb4` | 110, 110, 108 | 6.7, 5.8, 6.7 | 7.0, 6.0, 5.6 |
| Now, with a blocking fsync | 92, 92, 87 | 5.2, 5.6, 5.7 | 5.6, 5.3, 5.0 |
| Now | 37, 38, 39 | 3.1, 3.8, 3.4 | 4.5, 4.9, 5.1 |

**Most of this gain only moves.** A kernel worker performs the fsync, for about 190 µs, and no process is charged for it. `perf` on the cores
showed that the machine saves about a tenth. With 8 clients the workers add 18 to 30% to the processes' time. The second row also includes
the adaptive `GOMAXPROCS`.

In a C program, a synced write of 600 bytes took 109 to 154 µs of CPU through the kernel's cache, and 87 to 107 with `O_DIRECT` and `O_DSYNC`.
That is again too little for aligned writes.

### The write before the fsync

Small log writes were raw system calls too, on the wrong assumption that a write into the kernel's cache cannot block. It waits for the file system's journal and
for write-back, and one that was delayed stopped `/health`. At 100 single-row commits a second, on an overloaded machine, in four alternating runs:

| The write is | Switches per commit | Processes, ms |
| --- | --- | --- |
| A raw system call (removed) | 33, 31, 31, 34 | 2.9, 2.9, 3.3, 4.0 |
| An ordinary one (chosen) | 47, 46, 47, 55 | 3.5, 3.4, 4.4, 3.3 |
| Made by a C thread, which also submits the fsync (a prototype) | 37, 37, 39, 44 | 3.2, 3.3, 4.7, 3.6 |

Three earlier runs gave 3.1, 3.1 and 3.2 ms for the raw call, and 3.4, 3.6 and 3.5 for the ordinary one, so safety costs about a tenth at that rate. The thread saves
half of the added switches, but no CPU that these runs could show. `TestOnlyNonBlockingSystemCallsAreRaw` lists the remaining raw calls, with the reason why each does not block.

## Resolutions without a call

A resolution had a call and a reply of its own, so a prepare in a wide cluster cost two exchanges. It is now a message without a reply, which waits up
to 250 ms for a prepare to the same store. The leader, not the gateway, takes the steps of a large one. The CPU gain was not measured alone.

Intents live longer. With 8 gateways and 9 stores under `peak`, 9 prepares of 917 commits were blocked, against none, and reads asked meta for a
status once, against 8 times. After a blocked prepare, the delay is 25 ms for that store. A `COPY` load ran at 409,000 and 474,000 rows a second, against 366,000 and 501,000.

## Idle processes

A timer costs an idle Go process about four context switches, and a message one. `wait.Tick` now puts every periodic task on the
[shared instants](idle-cost.md). Together with the adaptive `GOMAXPROCS`, the nine processes went from 65, 65 and 63 ms of CPU a second to 51, 47 and 44.
The rest is mostly meta's heartbeats and the pings, whose rates set the time of a failover.

## Result

`ordex bench writes`, medians of three runs, without the kernel workers. The first session preceded the limit of 32.

| A checkout's CPU, clients | 8 | 64 | 256 |
| --- | --- | --- | --- |
| Against PostgreSQL, two sessions | 2.63, 3.00 | 1.44, 1.37 | 1.02, 1.06 |
| Against `cdcf252` | 0.41, 0.46 | 0.51, 0.73 | 0.92, 0.97 |

16 clients commit 152 to 156 checkouts of one stock row a second, against 157 to 166 at `12b8fb4`.

## Not kept, or not built

- Yielding the processor before a round, so that other goroutines propose first, saved no fsync: 0.94 per commit against 0.93.
- One round for the `INSERT`s of a pipeline would save a third of its rounds. An error would have to take back the later statement's output and effects.
- Sending a store's spare follower its entries late would delay the reads that it serves.
- A hot row still takes a snapshot, a read and two replicated fsyncs per turn. Overlapping turns needs commits that depend on undecided ones.
