# The change log and continuous backup

## Problem

After a mistaken `DELETE` or the loss of a region, everything since the last backup was gone. Restores to a time, standbys and logical replication all need
whole transactions in commit order. The [design](../../docs/internals/change-log.md) has one log for the three.

## Options

None of the rejected options was built, so the reasons are arguments, not measurements.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Where changes are kept | Each group, at the resolution of intents | Scans of versions would hold back the GC watermark, and need cursors by key across moves. Raft logs have undone and aborted writes, and differ after a re-formation. |
| How a reader knows that it has everything | The replica has the required position, and no intent that is visible at the interval's end. Backups already use this test. | A header per commit in meta with an end marker per group costs meta memory and files for each commit, and proves nothing more. |
| How a new group starts capturing | It gets no range until it does | A flag in each prepare would abort the open transactions when a slot is created. |
| Commit times | In each log entry, kept to 250 µs | A sample each second would lose the rows written just before the time that a user has noted. Monotonic times would keep a forward jump forever. |
| Files of base backups | Each is a full copy | With shared files, a paused archiver can delete one that its successor has just found and reused. An incremental backup reads all shared files anyway. |
| Who may write | Whoever creates the next numbered file | A lease alone cannot stop a paused gateway, or a former primary. |
| A standby's cursor | In its slot, raised by the commit | In the catalog, it would make every gateway plan its statements again each second. |
| Sequence values of the lost seconds | A recovery skips a fixed number | A margin from the recent rate misses a burst on an idle sequence. Archiving each reservation before its use would stop checkouts when S3 is down. |
| Replay | Ordinary transactions into unpublished indexes | Merging changes into segment files needs a shuffle with deletions. It was not needed: see below. |

## Results

Six stores and three gateways on 32 cores, one million orders, `peak` at 20,000 reads/s. Each run has three periods of 8 s; the figures are CPU seconds of all servers.
The builds alternated.

| Build | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Without the change log | 69.3, 68.6, 66.6 | 66.9, 59.0, 56.9 | 67.0, 64.7, 62.2 |
| With it: off, archiving, off | 68.5, 65.1, 64.2 | 62.9, 64.2, 63.1 | 66.9, 62.9, 63.2 |

Neither cost shows above the noise, which is several percent. A base backup and 200,000 transactions were restored in 1.6 to 1.7 s and 9.4 to 10.3 CPU seconds,
12 times as fast as they were written, and with a twentieth of the CPU.

A standby and its primary, each 70 ms from MinIO and together on four busy cores, reached 3,800 write transactions/s in one run of a minute. The lag was 1.4 s at the median and 2.0 s
at p99, and the promotion took 1.1 s.

## Wrong guesses

- A write's kind does not say whether its key existed just before it: a store turns an insert after a deletion in the same transaction into a replacement.
  The simulation found this in three of 15 seeds. The flag now counts only in a commit's first change of the key.
- For a time that no two close samples enclose, the closest pair seemed best. After the clock was set back and corrected, that pair is the correction, and the restore
  had later commits. The search now takes the gap that began closest before the time.
- The times of base backups seemed enough to choose one. Two that were dated by different jumps hid the right one, so a chain whose clock was set back is searched from its start.
- That gap is still the correction if no sample from before the error is retained, and it looks exactly like a downtime. A restore now refuses a time within any gap.
