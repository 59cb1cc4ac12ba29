# Old dump tools lose byte order mark

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** with d01c3c0's `dump` and `restore` against an upgraded gateway, a first column that starts with U+FEFF loses that character in one row of each batch (5 of 12,000), and both commands succeed.
- Cause: copyformat/writer.go:97 escapes later rows only in dump mode, which the old tool does not set, and COPY FROM (read_text.go:21) skips the mark at each batch. d01c3c0 and 0cb5dde pass. The three other combinations of old and new tools pass.
- **Open:** No fix was tried.
- **Test:** `old_dump_tools_lose_byte_order_mark.py` in testing/knownbugs, an expected failure.
