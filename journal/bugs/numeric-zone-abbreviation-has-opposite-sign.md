# A numeric zone abbreviation had the opposite sign

- Found by: an independent tester of clients (a model).
- Symptom: in a session in America/Sao_Paulo, `AT TIME ZONE '-03'` was six hours off PostgreSQL 18's result.
- Cause: the abbreviations of the session's zone were reduced to their letters, so `-03` was read as a POSIX offset, which is west of UTC.
- Fix: they are kept whole.
- Test: `TestZoneAbbreviationsOfSession`.
- Cost: views, defaults and checks with such a name change their meaning in those sessions. Index entries do not.
