# A step back during a long downtime of meta shifts a past read

- **Found by:** A developer (a model), as what [the reports of clocks](clock-step-before-crash-of-meta-shifts-past-read.md) leave. An independent tester (a model) showed it on real processes.
- **Symptom:** All meta members were down for 70 s, and the clock was set back by 140 s. A read at a time 5 s into the downtime had a commit from after it.
- **Cause:** A run of the clock needs a sample in every minute, and meta records the reported period as two samples. So it covers only the last minute.
  By the code, a restore that starts within a second of the election can also precede the reports. That was not reproduced.
- **Open:** No change was attempted. More samples in that commit would only raise the limit to five minutes, since an interval of the change log must hold them all in its ten chunks.
- **Left to try:** One commit for each minute of the downtime, and an archiver that waits for the reports, at the cost of 2 s of lag after each election.
- **Test:** `clock_step_during_long_downtime_shifts_past_read.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
