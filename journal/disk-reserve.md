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

Disks of 64 MB were not tried again: four statements in flight are more than their reserve.

## Repair

| Setup | Result |
| --- | --- |
| Nine stores, 80% of 400 MB full, `peak` at 200 reads/s. A store is down for 90 s, then a zone with two meta members for 10 minutes. | No copy fits, so none starts. No other process ends and no request fails. An earlier run at 800 reads/s, at a load average of 350 on 32 cores, dropped a third of its reads in the driver's queue. |
| Six stores, 45% full, `--repair-delay=5s` | A store that returns after 9 s cancels all three copies. A lost store is rebuilt on three receivers, which end 59% full. |

## Not built

- A ballast file would also survive another program that fills the disk, but it takes real space for every store of a local cluster.
- Refusing writes as soon as one replica is full would let one disk stop a group. The full follower falls behind instead.
