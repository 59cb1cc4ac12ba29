# A literal that is compared twice kept its first type

- **Found by:** An independent tester of clients (a model).
- **Symptom:** `'2024-06-01 12:00' BETWEEN date_column AND timestamp_column` lost its time of day, so statements chose wrong rows.
- **Cause:** The plan cache made the literal a parameter, which has one type.
- **Fix:** A quoted subject of BETWEEN or IN stays a constant.
- **Test:** `keys.sql` in `testing/differential`.
- **Cost:** Statements that differ in that literal do not share a plan.
