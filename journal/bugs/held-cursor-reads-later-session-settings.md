# A held cursor read the settings of each FETCH

- **Found by** an independent tester of clients (a model).
- **How it showed:** a cursor `WITH HOLD` over a view on `current_setting` returned no rows, or another tenant's.
- **Cause:** it streams after its commit, with the live session.
- **Fix:** its functions see the settings, role and search path of the commit. A cursor with a function that has side effects, such as `nextval`, computes its rows at `DECLARE`. Doing that for all cursors would have refused large exports.
- **Test:** `session/testdata/held_cursor_settings.sql`.
- **Cost:** the rows of a held cursor with side effects must fit half of the memory budget. PostgreSQL runs those effects at the commit.
