# A very slow standby falls behind a busy primary

- **Found by:** A developer (a model), as what [a related fix](slow-standby-is-not-promoted-beside-live-primary.md) leaves. An independent tester (a model) repeated it.
- **Symptom:** With 3 s for each request to S3 and a commit in every second, the lag grew by 6 s with each commit of the standby. With 2.5 s, a promotion that began without a lag took 146 s.
- **Cause:** A plan ends at six blocks, and takes three requests in a row: its first file, the others, and their blocks. The primary adds a file each second.
- **Open:** No fix was attempted.
- **Rejected:** Asking the primary to stop archiving at the start of a promotion. It would lose the primary's backlog, and end the archive even if the standby then meets damage.
- **Left to try:** Keeping the blocks of the log files in the plan, and reading the next plan meanwhile. That raises the limit, but does not remove it.
- **Test:** `slow_standby_falls_behind_busy_primary.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
