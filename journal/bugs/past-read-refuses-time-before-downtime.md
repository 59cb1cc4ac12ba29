# Past reads refuse the idle seconds before a long downtime of meta

- **Found by:** An independent tester of the fixes to past reads (a model), and confirmed by another. Release 0.4 has it too.
- **Symptom:** An idle cluster lost all meta members for 65 or 124 s. Reads at times in the last 2.5 s before the crash then gave 72000. In the longer runs, a restore accepted a time 0.3 s before it, which a read refused.
- **Cause:** A gap begins one second after the last sample of meta's clock before it, and an idle cluster may take one only every 30 s.
- **Open:** No fix was attempted. An earlier time after the last commit gives the same state.
- **Test:** `past_read_refuses_time_before_downtime.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing was changed.
