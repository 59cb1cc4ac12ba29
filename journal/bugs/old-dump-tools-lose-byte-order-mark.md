# The tools of d01c3c0 lost a leading U+FEFF

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** With `dump` and `restore` of d01c3c0 and an upgraded gateway, 5 of 12,000 rows lost the U+FEFF that started their first value. Both commands succeeded.
- **Cause:** Since 508c110, `COPY TO` escaped the character in later rows only in dump mode, which the old tool does not set. `restore` starts a `COPY FROM` for each batch, and each skips a byte order mark.
- **Fix:** The character is escaped at the start of every row again.
- **Rejected:** Recognizing the statements of the old tool. Any other program that splits the output at line ends, which worked with d01c3c0, would still lose the character.
- **Test:** `TestByteOrderMarkIsEscapedAtStartOfEachRow`.
- **Cost:** psycopg [shows the backslash](copy-to-escapes-first-byte-order-mark.md) in the first column of any row, as with d01c3c0, not only in the first row.
