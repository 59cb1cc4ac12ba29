# A decommissioned store kept rows

- **Found by:** An independent tester of the operator's tools (a model).
- **Symptom:** After a decommission and `admin erase`, deleted rows remained in a `log/` behind a symbolic link, and in the `runs/` of an interrupted import.
- **Cause:** The store removed `log/` and `data/` themselves, which for a link is only the link. It did not remove `runs/` or its saved cache keys.
- **Fix:** It empties all these directories, and removes the keys.
- **Test:** `TestRemovedStoreKeepsOnlyItsIdentity` in `store`.
- **Cost:** None.
