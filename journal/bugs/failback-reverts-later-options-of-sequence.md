# The failback reverts later options of a sequence

- **Found by:** An independent tester of recent fixes (a model). No release has it.
- **Symptom:** After the cutover, one sequence got `START 1000` in both databases, and another `NO CYCLE`. After the failback, the source had `START 1` and `CYCLE` again.
- **Cause:** The drop of [the fence](source-accepts-nextval-after-cutover.md) restored the bound, start and cycling that the cutover had recorded, whatever they were by then.
- **Fix:** An option is restored only while it has the extreme value that the fence gave it. The fence no longer sets `NO CYCLE`, which looked like that of a user, and moves a cycling sequence instead.
- **Rejected:** Taking the options from Ordex, which a `DROP SCHEMA` cannot, and which differ if the sequence was created there first.
- **Test:** `TestFenceKeepsLaterOptionsOfSequences`, seen to fail without the fix.
- **Cost:** A cycling sequence gives values outside its range instead of 2200H. Like that of a column, it accepts a new `MINVALUE` in the source only together with `START` and `RESTART`.
