# COPY TO escaped U+FEFF in every value

- **Found by:** An independent tester of clients (a model).
- **Symptom:** psycopg's `Copy.rows()` returned a backslash before a value that starts with U+FEFF.
- **Cause:** COPY FROM skips a byte order mark, so the writer escaped that character in every row and column. psycopg decodes only the escapes that PostgreSQL sends.
- **Fix:** Only the first column is escaped, since no other can start the data. `restore` also escapes the first row of a batch itself.
- **Failed:** Escaping only the first row [lost the character](old-dump-tools-lose-byte-order-mark.md) in tools that load the output in parts.
- **Test:** `TestByteOrderMarkIsEscapedAtStartOfEachRow` and `TestBatchDoesNotStartWithByteOrderMark`. `testByteOrderMarks` checks the import, and passed before.
- **Cost:** None.
- **Remains:** psycopg still shows the backslash [in the first column](copy-to-escapes-first-byte-order-mark.md).
