# A default on an identity's sequence gives used IDs in a table that was created first

- **Found by:** An independent tester of the fixes to migration (a model). Release 0.4 has it too.
- **Symptom:** In the source, `orders` with an identity was renamed to `archive`, and a new `orders` took its default from `orders_id_seq`. It was created first in Ordex with a `serial` key.
  `check` had only notes. After the cutover `orders` got the ID 1, which `archive` has, instead of 101.
- **Cause:** The identity is paired with the sequence of its column, while the default goes by name. It then uses a sequence that is paired with none, and only advanced to its own column's maximum.
  If both tables were created first, 72087e7f gave 101, since it paired the identity by name.
- **Open:** No fix was attempted, since main was frozen. Left to try: a finding for a default that uses a sequence whose name is that of another one in Ordex.
  [The privilege on it is omitted](grant-on-serial-reaches-other-sequence.md) too, so a role's insert gets 42501 until a `GRANT`.
- **Test:** `default_on_identity_sequence_gives_used_ids.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing was changed.
