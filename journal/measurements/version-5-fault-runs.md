# Fault runs of version 5

All ran on one virtual machine with 32 cores, beside other tests. `ordex chaos` had its default faults and 36 s of load in each run.

| Commit | Runs | Result |
| --- | --- | --- |
| 81c2f02d | 8 of `ordex chaos`, seeds from 3001000, with `--max-outage 0` | No violation |
| 280d9b10 | 31 of `ordex chaos`, seeds from 3002000, eight at a time | 11 failed, as below. None lost a commit or gave a wrong answer. |
| 839e6da9 | 24 of `ordex chaos`, seeds 3002000 to 3002023, six at a time | No violation |
| 839e6da9 | 20 of an independent history checker, 70 s each, with seed 1799545953 | No violation. That seed lost updates on 0.4. |
| During the fixes after 3c7e0ddc | Series of two to four of `ordex chaos` | Seed 7101 failed: an import got 55000 after [a pause of its gateway](../bugs/import-fails-after-loss-of-its-table-lock.md), which is fixed. |
| 46b7af5f | 20 of the checker, 70 s each, seeds 4100001 to 4100020 | No violation |
| 85044f94 | 24 of `ordex chaos`, seeds 4002000 to 4002023, six at a time | No violation |
| 72087e7f | 100 of `ordex chaos`, seeds 4003000 to 4003099, eight at a time | No violation |
| During the fixes after 72087e7f | Series of four to six of `ordex chaos` | Seed 4420 failed in its setup, at a load average of about 180: three links broke at once, and a `COPY` got 58000. The cause was not confirmed. That seed then passed on two builds. |

The first three series of `ordex chaos` were started for 100 runs, and stopped early to free the machine.

| Failed seeds | Cause |
| --- | --- |
| 3002012, 3002016, 3002024, 3002027 | 42883 from a change of type, by [a fix that was then undone](../bugs/type-change-keeps-redundant-cast.md) |
| 3002004 | An import did not finish beside [a starved store](../bugs/damaged-table-starves-store-on-one-core.md), which is fixed |
| 3002023 to 3002025 | An outage exceeded its limit by 1.4 to 2.0 s. |
| 3002026 to 3002030 | The final requests did not all finish within 2 minutes. They progressed slowly, and every group was healthy. |

The last two rows are the last eight runs. Just after them, the load average was 236, and the host withheld about 60% of the CPU. That is their likely cause, which was not confirmed.

## The testers' scripts

Of the 330 scripts that independent testers (models) had written for 0.4 and earlier releases, 328 passed on c0ea7ba0.

| Script | Reason |
| --- | --- |
| `bulk_update_restarts_without_limit` | Its update exceeded 20 s even without concurrent writers, at a load average above 400. It passed on 46b7af5f at a lower load. |
| `returning_stores_revive_rows_after_meta_recovery` | It expects one `--confirm` to succeed without the disks of three stores, which is now refused. It passed on 46b7af5f with two commands that had `--abandon-groups`. The first finds the lost groups, and the second reports and abandons them. |

On 2a7338d9, 328 passed again, and `returning_stores_revive_rows_after_meta_recovery` again could not run. The other was `replacement_with_exhausted_follower`:
beside a run of CI, an insert of its setup got 53100 although only one disk was full. A follower that is silent for 5 s would explain that, which was not confirmed.
It did not recur in 21 runs of that setup under load.
