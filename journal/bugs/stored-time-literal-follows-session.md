# A stored time literal followed each session's zone

- **Found by:** independent testers of transactions and of queries (models).
- **How it showed:** A session in another zone committed a row that violated a valid CHECK, stored another default, and read other rows from a view.
- **Cause:** CHECK, DEFAULT and views are stored as text, which each session parsed in its own zone and at its own time.
- **Fix:** One function replaces such literals at definition, for indexes too. It writes the session's offset, so that a literal which BETWEEN also reads as a date keeps that date. `ALTER COLUMN ... TYPE` converts literals as it converts rows. The tree is changed only after binding, and a repeated `GROUP BY` key, which is bound once, is copied: storing the 532 queries of the SQL test files as views showed that.
- **Test:** `ddl/testdata/stored_literals.sql`.
- **Cost:** As in PostgreSQL, a stored `'now'` or `'today'` no longer advances. Existing definitions are unchanged, because their zone is unknown.
- **Rejected:** Storing bound trees, which needs a new descriptor format. Adding a cast to each literal, which would make a CHECK depend on the session again once its column changes from `timestamptz` to `timestamp`.
