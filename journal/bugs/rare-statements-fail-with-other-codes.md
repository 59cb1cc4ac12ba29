# Missing system columns and a final DECLARE give the wrong errors

- **Found by:** A developer who was fixing bugs in values (a model).
- **Symptom:** `SELECT unit FROM pg_settings` gave 42703, not 0A000. `SELECT 1; DECLARE c CURSOR FOR SELECT 1` gave 25P01.
- **Cause:** The system relations did not know PostgreSQL's other columns. `DECLARE` took the last statement of an implicit transaction for one outside a block, but several statements in a query string form a block.
- **Fix:** pgcatalog/omitted_columns.go lists the missing columns, from a comparison with PostgreSQL 18, so that a misspelled name still gives 42703. A final `DECLARE` after other statements runs like an earlier one.
- **Test:** `TestOmittedColumnsAreUnsupported` and session/testdata/cursors.sql.
- **Cost:** None.
