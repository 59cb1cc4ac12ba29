# The CPU cost of a replicated write

## Problem

A write transaction should cost well under 1 ms over all replicas. The first version took about 2 ms for
one entry on three replicas, and 0.15 ms per entry with 64 writers (`BenchmarkPropose`). The profile had
almost no Raft in it. On the test machine, a 32-core virtual machine shared with other work, an fsync costs
0.3 to 0.45 ms of CPU, and waking a sleeping process over 0.1 ms. So the cost is per round of messages and
fsyncs, not per entry.

CPU µs per 600-byte synced write, three runs of 1,000:

| File | Runs |
| --- | --- |
| Appended, `fdatasync` | 370, 461, 461 |
| Allocated ahead, `fdatasync` | 352, 305, 313 |
| Zero-filled ahead, `fdatasync` | 389, 302, 288 |
| Zero-filled, `O_DIRECT`, `fdatasync` | 312, 248, 311 |
| Zero-filled, `O_DIRECT` and `O_DSYNC` | 368, 226, 351 |
| Allocated, `O_DIRECT` and `O_DSYNC` | 291, 278, 295 |

The guess that direct writes into recycled files would be several times cheaper was wrong here. Allocating
ahead gets most of the gain, and needs neither alignment nor a second write of every byte.

About 0.18 ms of each sync is Go's scheduler, which wakes threads for a blocking system call: with 3 ms pauses, a sync cost
407, 410 and 481 µs normally, and 222, 236 and 239 µs as a raw system call. That was rejected. A raw call holds its processor and
blocks garbage collection, so one slow fsync would stop the store's reads.

## Each change alone

12 stores, pgbench at 200 transactions a second, each inserting four random keys, before the gateway batched
writes. Busy cores of all stores plus meta, three alternating runs, with the machine's load average near 70.

| Version | Runs | Median against the base |
| --- | --- | --: |
| Base | 2.56, 2.26, 2.14 | |
| Base, but sending Raft's commit-only appends | 2.71, 2.62, 2.69 | +19% |
| Raft messages processed on the reader goroutine | 2.10, 2.09, 2.22 | -7% |
| Only a majority syncs at once | 2.00, 1.90, 1.81 | -16% |
| Log files allocated ahead | 2.25, 2.19, 2.20 | -3% |
| One leader per copyset | 2.16, 2.26, 2.13 | -4% |
| All four | 1.52, 1.54, 1.38 | -33% |

The base's own range is 19%, so only the commit-only appends, the majority sync and the total are clear of the noise.
One leader per copyset gains little here because four random keys seldom share a copyset. It is meant for batched writes,
where each batch touches every group and a copyset then needs one round in place of three; that was not measured alone.

Commit-only appends are not needed: a reader brings the committed position with it, and applies the log up to there itself.

With the majority sync, a follower that stalls while it is part of the majority delays the group's writes for one tick,
once. Reads are not affected, because the spare follower has the entries in memory.

## Pacing belongs in the gateway

A minimum interval between fsyncs in the leader was considered and not built. A transaction would wait in
two rounds, at the store and at meta, the gateway's messages would stay unmerged, and a leader cannot tell a lone
client, who must not wait, from load. The gateway releases writes on one tick instead. Under the `peak` mix at
8,000 reads a second, a leader then syncs about 110 times a second, and applying entries is most of the loop's time.

Likewise, asking only a quorum in a ReadIndex round was dropped once the gateway collected that quorum itself
(`snapshot-confirmation.md`).

## Fewer rounds on a wide cluster

On 99 one-core stores, 1,000 transactions a second caused 8,900 fsyncs and 20,000 socket writes besides read replies. At that width
nothing shares a round, and half of the rounds carried only resolutions.

A resolution needs no durability: meta has the decision, and the leader's sweeper repeats a lost one. It only has to precede the
prepares that it unblocks. So the leader answers at once and logs it with the next round of its copyset, as it does garbage
collection. Flushing these at every tick was the first version, and still left a round per tick. They now wait two ticks. The
price is that intents live up to 400 ms longer, which [named commits](intents.md#naming-commits-in-the-request) hide from most readers.

One copyset at 8 transactions and 160 reads a second, the write rate of a copyset among 300 stores ([method](store-latency.md#method)).
Sums over the three stores; the CPU differences are within the noise.

| Version | Fsyncs a second | Cores |
| --- | --- | --- |
| Default | 29, 33, 28 | 0.078, 0.085, 0.067 |
| A round for each resolution | 45, 41, 47 | 0.099, 0.089, 0.078 |
| The spare follower probed at every tick, not every fifth | 35, 36, 33 | 0.108, 0.089, 0.076 |

The spare follower also keeps its acknowledgment when it syncs for another group. That needs stores in several copysets, and was
not measured.

Gateways align their writes, but a hot leader still gets them at different times. A group with 500 or more proposals a second now
has one round in flight. At 800 transactions a second, with three gateways that each flush every 3 ms:

| Rounds in flight | Leader's fsyncs a second | Leader's cores | Checkout p50, ms |
| --- | --- | --- | --- |
| Any number | 661, 692, 664 | 0.37, 0.37, 0.37 | 19.3, 19.1, 19.1 |
| One | 395, 373, 409 | 0.31, 0.29, 0.30 | 24.1, 23.5, 22.4 |

That trades 4 ms of write latency for a fifth of the CPU of a store that many reads wait for. On loopback, pgbench with 1, 4 and 64
clients showed no difference beyond its noise: 6,700, 6,900 and 6,800 inserts a second with 64, against 6,300, 6,400 and 9,100.

## Replies

On a fleet of one-core stores, the replicas of the group that took 2,000 checkouts a second made up to 3,000 socket writes a
second, and its leader wrote each reply separately. The replies of one applied batch now share one write per gateway. The CPU
gain was not measured.

## Bulk loads

With 3 stores, the loop was busy for 2.6 s of a 4.1 s load, applying one group at a time. Batches above 64 KiB now
go to a goroutine per group. Thousand rows a second for 1.2 million rows, alternating: 358, 257, 396 before; 398, 434, 541 after.

## Idle cost

An idle store with 100 ms heartbeats used 0.68% of a core (12 stores, one run). With 200 ms ticks, and one heartbeat a second
in a group that has logged nothing for 2 s, it uses 0.33%, including its heartbeat to meta. The price is a later failover of
a paused or cut-off leader, which delays only writes.
