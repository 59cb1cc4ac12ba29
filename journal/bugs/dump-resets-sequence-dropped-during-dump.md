# A dump reset a sequence that was dropped meanwhile

- **Found by** an independent tester of backups (a model).
- **Symptom.** A sequence that was dropped or restarted during a dump was dumped as unused.
- **Cause.** Its deleted counter read as a new one.
- **Fix.** Meta keeps the counter until the GC watermark passes the drop. Before cluster version 3, reading a deleted counter gives 40001. A read-only transaction reads a sequence under the definition of its snapshot.
- **Test.** `TestRestoredSequencesContinue`.
- **Cost.** Before version 3, one more read from meta for each `last_value`.
