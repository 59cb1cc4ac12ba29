# psycopg returns the escape of a leading U+FEFF

- **Found by:** A developer (a model).
- **Symptom:** If the first value of a row in a text-format `COPY TO` starts with U+FEFF, psycopg's `Copy.rows()` returns a backslash before it, as with d01c3c0. The CSV and binary formats, and other columns, are right.
- **Cause:** `COPY FROM` skips a leading byte order mark, so the writer escapes the character. psycopg decodes only the escapes that PostgreSQL sends.
- **Open, since no output serves both readers:** The only bytes that psycopg decodes to U+FEFF are the character itself. At the start of its input, `COPY FROM` must skip exactly those bytes: the manual of d01c3c0 promises that, files that editors save depend on it, and gateways of d01c3c0 do it during an upgrade. So either psycopg shows a backslash, or an export that is loaded again silently loses a character. The loss weighs more.
- **Attempt:** Escaping only the first row of the output left one wrong value at most. It [lost characters](bug-old-dump-tools-lose-byte-order-mark.md) in every tool that loads the output in parts, and was undone.
- **Test:** `copy_to_escapes_first_byte_order_mark.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
