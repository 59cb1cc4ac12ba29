# A password with more than 30 combining marks in a row locked its role out

- **Found by:** An independent tester of fixes (a model).
- **Symptom:** libpq got 28P01 for the password that CREATE ROLE was given.
- **Cause:** Go's NFKC is stream-safe: it inserts U+034F after each 30 marks. libpq's does not.
- **Fix:** The gateway orders and composes the marks itself, with Go's tables.
- **Test:** `TestPasswordIsPreparedAsInPostgres`.
- **Cost:** None. Such a password must be set again.
