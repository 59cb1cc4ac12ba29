# `ordex chaos` checked less of a blocked disk than it seemed to

- **Found by** an independent tester of the fixes for blocked disks (a model).
- **Symptom and cause.** `--production-sync --faults block_disk` passed, because the fault was left out. The outage check only wrote, so reads could have stopped for 13 s unnoticed.
- **Fix.** That combination is refused. Each gateway also has a probe that reads, and it gets no time for the detection of a blocked disk.
- **Tests.** `TestBlockedDiskIsRefusedWithProductionSync` and `TestOnlyWritesMayWaitForABlockedDisk` in `testing/chaos`.
- **Cost.** None in the servers.
