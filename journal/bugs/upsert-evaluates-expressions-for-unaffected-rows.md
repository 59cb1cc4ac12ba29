# An upsert evaluated expressions for unaffected rows

- **Found by:** An independent tester of clients (a model).
- **Symptom:** RETURNING took locks or failed for skipped rows, and a subquery of DO UPDATE failed for inserted ones.
- **Cause:** Both were computed for every proposed row.
- **Fix:** They are guarded by the row's action.
- **Test:** `keys.sql` in `testing/differential`.
- **Cost:** Not timed.
- **See also:** bug-returning-runs-for-row-skipped-within-statement.md.
