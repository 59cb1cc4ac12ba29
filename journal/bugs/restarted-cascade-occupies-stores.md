# A restarted cascade occupied the stores

- **Found by:** A developer (a model).
- **Symptom:** After a conflict, a DELETE that cascades to 300,000 rows took 17 s to over 40 s, against 0.7 s without one. The stores spent that time applying its prepares, so their groups applied nothing else.
- **Cause:** Undoing the first attempt left a tombstone for each spilled intent. Pebble's prefix ends after a key's first column, which all entries of the foreign key's index shared. So the lookup of each key stepped over the tombstones of all later ones.
- **Fix:** A lookup of a spilled intent or lock with several columns has an upper bound just above its key.
- **Test:** `TestBoundedLookupSkipsTombstonesOfOtherKeys` in store/disk. Without the bound, its 1,000 lookups visit 499,505 entries.
- **Cost:** Such a lookup resets the iterator's bounds, which was not timed. Lookups of committed versions keep the unbounded seek, since a merge deletes long runs of them by range.
