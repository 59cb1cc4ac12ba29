# A new meta leader logged its time late

- **Found by:** An independent tester of the fixes to meta (a model), in the simulation, as a regression of [the wait for the predecessor's clock](clock-step-across-election-shifts-past-read.md).
- **Symptom:** An idle meta restarted, served for a moment, and restarted again with a clock 5 s behind. A read at a time of that moment had a later commit.
- **Cause:** The first leader waited until a second after the last entry, and then another half second for its first tick. Its successor assumes that no clock ran on for over a second after the last entry.
- **Fix:** A new leader logs its time at once, unless its clock is behind the last entry.
- **Test:** `TestStepAfterTwoRestartsOfMetaShiftsNoRead`, which was seen to fail without the fix.
- **Cost:** At most one more empty entry for each election.
- **Left:** A step that no surviving member has observed. An idle leader reads its clock twice a second, so it misses a step just before all members crash, and a step forward that is undone
  between two readings. A step back also hides the times of a downtime. This is [another bug](clock-step-before-crash-of-meta-shifts-past-read.md).
