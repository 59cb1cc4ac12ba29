# Dump fails on released check with negative scale

- **Found by:** A developer (a model).
- **Symptom:** d01c3c0 stored a CHECK with `numeric(5, -1)` as `numeric(5, )`, so the scale is gone and the table refuses inserts in both builds. `ordex dump` fails and quotes the constraint. Drop the constraint and add it again.
- **Open:** An unfinished attempt made dump and restore omit the constraint with a warning. It was dropped unverified, and did not handle a `COMMENT` on the omitted constraint.
- **Test:** `dump_fails_on_released_check_with_negative_scale.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
