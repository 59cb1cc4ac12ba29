# pg_description lacked the comments on constraints

- **Found by:** An independent tester of clients (a model).
- **Symptom:** SQLAlchemy reflected no comment of a constraint.
- **Cause:** A lookup by OID found only relations, and a key constraint had its index's OID.
- **Fix:** Lookups also find constraints. A key constraint has an OID of its own, so a join on `objoid` alone gives one row.
- **Test:** `reflection.sql` in `sql/pgcatalog`.
- **Cost:** The OIDs of key constraints change. They are not stored.
- **See also:** [A key constraint and its index shared one comment](key-and-index-share-comment.md).
