# A default on an identity's sequence gives used IDs in a table that was created first

- **Found by:** An independent tester of the fixes to migration (a model). Release 0.4 has it too.
- **Symptom:** In the source, `orders` with an identity was renamed to `archive`, and a new `orders` took its default from `orders_id_seq`. It was created first in Ordex with a `serial` key.
  `check` had only notes. After the cutover `orders` got the ID 1, which `archive` has, instead of 101.
- **Cause:** The identity is paired with the sequence of its column, while the default goes by name. It then uses a sequence that is paired with none, and only advanced to its own column's maximum.
  If both tables were created first, 72087e7f gave 101, since it paired the identity by name.
- **Fix:** A default that names such a sequence is `unsupported`, [like a privilege on it](grant-on-serial-reaches-other-sequence.md). So `check` and `start` fail before anything is copied.
- **Test:** `TestDefaultThatWouldUseAnotherSequenceIsUnsupported`, which fails without the fix.
- **Cost:** The source's sequence must be renamed first. With `--skip-unsupported` the default is omitted, and a table that was created first keeps its own, which can give used IDs.
