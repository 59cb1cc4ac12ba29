# A held cursor escaped the validation of SERIALIZABLE

- **Found by:** An independent tester of transactions (a model).
- **Symptom:** Two `SERIALIZABLE` transactions committed with write skew, if one fetched from its cursor `WITH HOLD` after its commit.
- **Cause:** A read enters the validated set when it starts, and a cursor that was declared before the first write computed its rows on
  demand.
- **Fix:** The commit of a `SERIALIZABLE` transaction that has written first computes the remaining rows of its held cursors. Doing so at
  `DECLARE` would also make read-only exports use temporary files.
- **Test:** `TestSerializableValidatesReads` in `sql/transaction`.
- **Cost:** Those rows are kept in memory or in a temporary file, as in PostgreSQL.
