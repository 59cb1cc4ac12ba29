# A key constraint and its index shared one comment

- **Found by:** The developer (a model) of [an earlier fix](constraint-comments-are-not-reflected.md).
- **Symptom:** `COMMENT ON INDEX` replaced the comment on the constraint, and a dump had only the index's.
- **Cause:** The descriptor had one field for both.
- **Fix:** From cluster version 3 on, an index also stores its constraint's comment if that differs. A dump has both. An earlier comment stays on
  both, since nothing records its target.
- **Test:** `reflection.sql` in `sql/pgcatalog`, and `TestCommentsOfKeyAndIndexAreRestored` in `tools/dump`.
- **Cost:** One field in the descriptor. A dump of d01c3c0 has only `COMMENT ON INDEX`, so its restore comments only the index.
