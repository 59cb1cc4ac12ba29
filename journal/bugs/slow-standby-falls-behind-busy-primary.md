# A very slow standby falls behind a busy primary

- **Found by:** A developer (a model), as what [a related fix](slow-standby-is-not-promoted-beside-live-primary.md) leaves. An independent tester (a model) repeated it.
- **Symptom:** With 3 s for each request to S3 and a commit in every second, the lag grew by 6 s with each commit of the standby. With 2.5 s, a promotion that began without a lag took 146 s.
- **Cause:** A plan ends at six blocks, and takes three requests in a row: its first file, the others, and their blocks. The primary adds a file each second.
- **Fix:** A plan ends at 12 MiB of records, however many blocks they take, and keeps the blocks of its log files. It reads the files in batches whose size grows with the time of the first request, and small parts all at once.
  With 3 s for each request, the lag after each of six commits was 0.4 to 1.5 s.
- **Rejected:** Asking the primary to stop archiving at the start of a promotion. It would lose the primary's backlog, and end the archive even if the standby then meets damage.
- **Test:** `TestSlowStandbyKeepsUpWithABusyPrimary`.
- **Cost:** Up to four more reads of missing files for each second that a request takes.
- **Open:** A limit on throughput remains: by calculation about 1.3 MiB a second with 3 s for each request, or 64 files in three requests.
  Beside a primary that exceeds it, `admin promote` ends only once the clients have left that primary.
  `slow_standby_falls_behind_busy_primary.py` in testing/knownbugs is the expected failure.
