# COPY TO escaped U+FEFF in every value

- **Found by:** An independent tester of clients (a model).
- **Symptom:** psycopg's `Copy.rows()` returned a backslash before a value that starts with U+FEFF.
- **Cause:** COPY FROM skips a byte order mark, so the writer escaped that character in every row and column. psycopg decodes only the escapes that PostgreSQL sends.
- **Fix:** The text format escapes it only at the first byte of the output, and in dump mode at the start of each row. `restore` starts a COPY at any row, so it now escapes that row itself. The gateway already keeps the character in the later parts of an import.
- **Test:** `TestByteOrderMarkIsEscapedOnlyWhereDataCanStart` and `TestBatchDoesNotStartWithByteOrderMark`. `testByteOrderMarks` checks the import, and passed before.
- **Cost:** A tool that divides the output into several COPY statements, such as `restore` of d01c3c0 with the output of its own `dump`, loses the character at the start of a part.
- **Remains:** psycopg still shows the backslash in the very first value of output without a header (`copy_to_escapes_first_byte_order_mark.py`). It decodes no escape of that character, and without one COPY FROM would lose it.
