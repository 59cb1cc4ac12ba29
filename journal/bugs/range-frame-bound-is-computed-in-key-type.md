# A RANGE bound was computed in the type of the key

- **Found by:** An independent tester of queries (a model).
- **Symptom:** Frames of a `real` key had other rows than in PostgreSQL. A large bigint gave 22003, and an infinite key 22013.
- **Cause:** The bound used the key's own operator.
- **Fix:** Integer bounds are numeric, and float bounds double precision. The difference of two infinities excludes no key.
- **Test:** `keys.sql` in `testing/differential`.
- **Cost:** A numeric addition for each row and bound of an integer key. Not timed.
- **Rejected:** Saturating arithmetic puts the greatest bigint into a frame that starts beyond it.
