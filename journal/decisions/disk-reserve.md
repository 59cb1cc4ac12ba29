# Keeping a store alive on a full disk

## Problem

Inserts or a repair could fill every disk. The stores then exited and could not restart, so `DROP TABLE` freed nothing.

## What was tried

Three one-core stores on a tmpfs each, and four clients that insert 2 MB a statement until 53100. Then all stores are killed and
restarted, rows are deleted, and the table is dropped. The machine was busy, so the rate of inserts varied between runs.
Each row includes the ones above it.

| Change | Result |
| --- | --- |
| A reserve, refusal when no quorum has space, and memtables of 1/16 of the reserve | 400 MB: two stores died writing a table, and again after a restart |
| Files of 1/256 of the disk, and a compaction that does not fit is cancelled | 400 MB: all alive. One follower stayed at 96%, since it was too full to get the `DROP`. 64 MB: one died. |
| Such a replica is removed and copied again; merges stop at half of the reserve | 400 MB: all alive in two runs, and empty within 19 s of the `DROP`. 200 and 300 MB: a store died in five of six runs. |
| The directory is measured again when the capacity seems to change by 1% | 200 and 300 MB: a store died in one of four runs |
| Pebble's L0 counts as used twice, once for the output of its compaction | 200 to 400 MB: a follower died in one of six runs |
| A follower that has fallen behind gets entries again only when its whole reserve is free | 300 and 400 MB, filling only: none died in four runs, at a peak of 96% |

Two causes were not the expected ones. The capacity is the directory's size plus the free space, and with a size that was 10 s old,
a fast load halved the reserve. And a follower has no back-pressure, so its L0 grew to 35 MB on a disk with a reserve of 45 MB:
that compaction could never fit again. Letting a flush wait for a cancelled compaction's space did not help by itself.

## Fast loads

The load is that of `TestFastLoadOnSmallFileSystemsStopsNoStore`: eight clients with `INSERT` or `COPY`, one with ever larger
transactions, or an import. Each ran once or twice per size, at a load average of 150 to 370 on 32 cores.

| Change | Result |
| --- | --- |
| None | 64 MiB: `COPY` stopped a store, with 31 MiB of log |
| A leader paces writes by its own free space | Stores still stopped at 32 and 64 MiB |
| Intents count as used: twice in memory, once more if spilled | 32, 64 and 200 MiB passed. A follower of 64 MiB among disks of 300 stopped. |
| Followers drop what exceeds their own rate (removed again) | They fell so far behind that writes failed with 58000 |
| Heartbeats carry the free space, and a leader paces by the fullest replica | Two small disks of three passed. A single small one still stopped in two of four loads. |
| A follower logs at most a tenth of its headroom per tick | That passed eight of eight loads |

The wrong guess was that the heartbeat's delay was the main cause. Intents stay in memory, up to 64 MiB a group, so the disk
looked free until the log was truncated at the reserve. The checkpoint for that truncation then wrote all of them at once.

These runs also left a group without a leader for good. After a restart of all stores it was re-formed from the first two, of which one
needed a snapshot that did not fit. Admitting the third needs a commit, and meta saw a leader and did nothing. Such a leader now
reports that it knows none, and meta forms a new epoch.

## Repair

| Setup | Result |
| --- | --- |
| Nine stores, 80% of 400 MB full, `peak` at 200 reads/s. A store is down for 90 s, then a zone with two meta members for 10 minutes. | No copy fits, so none starts. No other process ends and no request fails. An earlier run at 800 reads/s, at a load average of 350 on 32 cores, dropped a third of its reads in the driver's queue. |
| Six stores, 45% full, `--repair-delay=5s` | A store that returns after 9 s cancels all three copies. A lost store is rebuilt on three receivers, which end 59% full. |

With one store lost and another too full to catch up, meta formed each new epoch from the old stores, since two of them had data. That epoch could not commit the admission
of the replacement. After one such epoch, meta now forms the next with the replacement as a voter. Avoiding the stores that report their reserve
was tried first, and failed on a disk of 32 MiB: the store counted as exhausted for its pending writes, which meta does not see.
Until then a `DROP` frees nothing, because no quorum can log it.

After the `DROP`, the full store's replicas were removed and copied again without end, in three of three runs. The leader's log was still complete, so each empty replica
replayed the dropped rows and filled the disk. An empty replica now gets a snapshot once the log exceeds 1 MiB.

## Not built

- A ballast file would also survive another program that fills the disk, but it takes real space for every store of a local cluster.
- Refusing writes as soon as one replica is full would let one disk stop a group. The full follower falls behind instead.
