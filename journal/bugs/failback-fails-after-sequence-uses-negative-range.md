# The failback fails after a sequence has moved to its negative range

- **Found by:** An independent tester of recent fixes (a model). No release has it.
- **Symptom:** After the cutover, a `serial` got `MINVALUE -2147483648 RESTART -2000000000` in both databases. `failback` failed in its last step with 22023, and both databases then refused writes.
- **Cause:** That bound is also the one of [the fence](failback-reverts-later-options-of-sequence.md), so its drop restored `MINVALUE 1`, which excludes the value of Ordex.
- **Fix:** The bound stays if the restored value or a later `START` needs it.
- **Test:** `TestFailbackKeepsRangeThatTargetUses`, seen to fail without the fix. An unused bound is [another bug](failback-reverts-unused-bound-of-sequence.md).
- **Cost:** None.
