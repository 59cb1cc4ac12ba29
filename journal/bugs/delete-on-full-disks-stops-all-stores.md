# One large DELETE on full disks stopped all stores

Found by an independent tester of storage (a model).

## Symptom

With three disks of 64 MiB at their reserve, a DELETE of a million rows, or a `SELECT ... FOR UPDATE` of them, took the free space to 0. The stores exited, and exited again at each restart. A DELETE also killed a store whose disk was 94% empty, and exceeded `--max-disk-size`.

## Cause

Admission treated deletions and locks as free: they were neither paced nor refused, although each key is logged, spilled twice and written as a tombstone before anything is freed. The estimate of what spilled intents still need omitted the overhead of their keys. Nothing was set aside for a restart.

## Fix

- Deletions and locks are paced at four times their size, and get 53100 once every quorum has a disk under half of its reserve. A fixed allowance keeps small ones working there.
- A follower stays exhausted until its whole reserve is free only if it has fallen behind. Otherwise one refused DELETE would block all later ones.
- A quorum of exhausted disks leaves out a follower that is far behind.
- A store keeps a ballast file, which grows near the reserve, and deletes it when it starts on an exhausted disk.

## Test

`TestLargeDeletionOrLockFillsNoDisk` and `TestStoresRestartOnDisksWithoutFreeByte` in testing/operations; `TestDeletionsUseHalfOfTheReserveAndThenAnAllowance` and `TestQuorumOfExhaustedDisksOmitsTheFollowerThatIsBehind` in replication.

## Cost

No message or format changes. On disks of 20 GiB or more, a store accepts at least 16 MiB of deleted keys a second (computed, not measured). On 64 MiB disks at their reserve, deletions of 5,000 rows ran at 6,500 to 14,000 rows a second (four runs on a shared machine). The estimate is conservative: with about 50 of 64 MiB free, one DELETE of 610,000 rows with an index was refused in three of three runs. The ballast takes up to 4 MiB from any disk, and a quarter of the reserve from a nearly full disk.

## Attempts that failed

With pacing and refusal alone, a loop of small deletions still killed a store in one of four runs. One follower went from 5 MiB free to 0 while another had 7. The likely cause, inferred from the code, is that a withheld follower got its whole backlog once a second disk was exhausted. With the rule about followers that are behind, none died in four runs. A new disk level in the heartbeat was rejected, because it needs a new cluster version and would not protect a cluster before its upgrade.

A ballast that existed only near the reserve was missing in one run of the restart test. Writes are refused when the space that they will need reaches the reserve, and the free space can then still be above twice the reserve.
