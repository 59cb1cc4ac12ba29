# A repeated failback accepted another database

- **Found by:** The developer of [a fix](repeated-failback-misses-its-subscription.md) noted it, and an independent tester of fixes (a model) confirmed it. No release has it.
- **Symptom:** After a `failback`, the same command exited with 0 for a `--source` that had none of the tables.
- **Cause:** It took a missing subscription and fence as proof of completion, but every other database lacks them too.
- **Fix:** `failback` records the source's system identifier and database OID in Ordex, together with its phase. A repeated one compares them.
- **Test:** `TestRepeatedFailbackRefusesOtherDatabase` in `tools/migrate`, seen to fail without the fix.
- **Cost:** A column of the migration's state. A complete `failback` of release 0.4 cannot be repeated, as in that release. A physical copy of the source's cluster counts as the source.
