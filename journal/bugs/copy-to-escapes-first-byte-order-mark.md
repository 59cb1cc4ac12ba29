# psycopg returns the escape of a leading U+FEFF

- **Found by:** A developer (a model).
- **Symptom:** If the first value of a row in a text-format `COPY TO` starts with U+FEFF, psycopg's `Copy.rows()` returns a backslash before it, as with d01c3c0. The CSV and binary formats, and other columns, are right.
- **Cause:** `COPY FROM` skips a leading byte order mark, so the writer escapes the character. psycopg decodes only the escapes that PostgreSQL sends.
- **Fix:** The only bytes that psycopg decodes to U+FEFF are the character itself, so the reader had to change. As in PostgreSQL, the text format has no escape, and a leading U+FEFF is data. `COPY FROM` still skips it where `COPY TO` cannot have written it: in CSV, which quotes such a value, before a header, and before a column that is not text. The special case for `pg_dump` is gone.
- **Attempt:** Escaping only the first row of the output left one wrong value at most. It [lost characters](old-dump-tools-lose-byte-order-mark.md) in every tool that loads the output in parts, and was undone.
- **Test:** `testCopyByteOrderMark`, and `testByteOrderMarks` for imports.
- **Cost:** A text-format file that an editor saved with a byte order mark, without a header and with text in its first column, now stores the mark, as in PostgreSQL.
