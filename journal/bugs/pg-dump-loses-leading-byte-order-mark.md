# COPY dropped a leading U+FEFF from pg_dump's output

- **Found by** an independent tester of clients (a model).
- **How it showed:** the first key of a table changed, and its foreign key failed.
- **Cause:** COPY skips a byte order mark, and `pg_dump` does not escape that character.
- **Fix:** the character is kept for a COPY of `pg_dump`'s form: a column list, no options and an empty `search_path`. The bytes alone cannot tell a mark from data, and keeping it in all text input would have broken files that editors saved.
- **Test:** `testCopyByteOrderMark`.
- **Cost:** none. A file of PostgreSQL's plain `COPY TO` still loses the character, as documented.
