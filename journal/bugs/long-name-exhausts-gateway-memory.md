# A long text as a name exhausted the memory of a gateway

- **Found by:** `TestLargestInputsStayWithinTheLimit`, and a run of its inputs on older functions.
- **Symptom:** With a limit of 256 MiB, a cast of 16 MB to `regclass` took 510 MiB, and `quote_ident` 1,680 MiB and 12 s despite a timeout. `format` has the same quoting, and ignored the timeout among 4 million specifiers. A cast of 16 MB to `time` ignored it for 4 s.
- **Cause:** The name was split into all its parts, or all its tokens, before they were counted. The loop of `format` counted no work, nor did the match of a zone's name.
- **Fix:** Splitting stops at the most parts that are valid, only the start of a single word is scanned, and each specifier counts as work. A zone's name has at most 255 bytes, as in PostgreSQL.
- **First attempt:** Scanning a whole word of 16 MB still took 270 MiB.
- **Test:** `TestLargestInputsStayWithinTheLimit`, `TestLongEvaluationIsInterrupted`, `TestLongZoneNameIsRefused`.
- **Cost:** None.
