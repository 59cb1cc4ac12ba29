# A `RANGE` frame with months differed from PostgreSQL near the end of a month

- **Found by:** Independent testers of queries and of clients (models).
- **Symptom:** With `RANGE '1 month' PRECEDING`, some rows of 29 to 31 March had other frames than in PostgreSQL. With `UNBOUNDED PRECEDING`, `count(*)` included rows after the frame's `last_value`.
- **Cause:** One month before 29 March 23:00 is later than one month before 30 March 01:00. The frame followed such a bound back, which PostgreSQL never does, and an aggregate did so only if the frame's start moved too.
- **Fix:** A frame never moves back. An interval is also refused by its own sign, and not by where it moves a key, which gave a false 22013 for `'1 month -29 days'`.
- **Test:** The last queries of `window.sql`.
- **Cost:** None.
