# Released default with refused collation fails

- **Found by:** A developer (a model).
- **Symptom:** A `DEFAULT` of cdcf252 with two explicit collations, or another refused use of `COLLATE "C"`, fails the inserts that use it, and psql cannot load a cdcf252 dump with such a `CHECK` (`ordex restore` can).
- **Cause:** `planner.RemoveRefusedCollations` covers only stored CHECKs and those of a restore; a dump of cdcf252 does not say which release wrote it.
- **Open:** No fix was tried.
- **Test:** `released_default_with_refused_collation_fails.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
