# Deleting a path from an empty `jsonb` array failed

- **Found by:** An independent tester of schema changes (a model).
- **Symptom:** `'[]'::jsonb #- '{a}'` gave 22P02, and a NULL beyond a missing key 22004. PostgreSQL returns the value unchanged.
- **Cause:** The path was checked although nothing could change.
- **Fix:** An empty value is returned at once, and a NULL is an error only where the path reaches it.
- **Test:** The last queries of `json.sql`.
- **Cost:** None.
