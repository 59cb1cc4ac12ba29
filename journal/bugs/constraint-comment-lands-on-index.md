# A comment on a constraint landed on an index of its name

- **Found by:** An independent tester of the fixes to comments (a model).
- **Symptom:** If a foreign key and a plain index had one name, `COMMENT ON CONSTRAINT` changed the comment of the index.
- **Cause:** The lookup tried the indexes first.
- **Fix:** A CHECK or foreign key precedes an index that is no constraint.
- **Test:** `reflection.sql` in `sql/pgcatalog`.
- **Cost:** None.
