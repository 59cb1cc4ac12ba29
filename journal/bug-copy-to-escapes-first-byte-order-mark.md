# Copy to escapes first byte order mark

- **Found by:** A developer (a model).
- **Symptom:** If the very first value of a text-format `COPY TO` without a header starts with U+FEFF, psycopg's `Copy.rows()` returns a backslash before it.
- Cause: `Writer.escapeValue` (copyformat/writer.go) must escape it, since COPY FROM skips a leading byte order mark, as documented. psycopg decodes no escape of that character, so no output serves both.
- **Open:** No fix was tried.
- **Test:** `copy_to_escapes_first_byte_order_mark.py` in testing/knownbugs, an expected failure.
