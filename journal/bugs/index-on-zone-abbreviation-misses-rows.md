# An index on a zone abbreviation missed rows

- Found by: the developer of the fix for numeric abbreviations, which would have widened it (a model).
- Symptom: in a session in Asia/Shanghai, a query on `at AT TIME ZONE 'CST'` lost its row once that expression had an index.
- Cause: entries are computed without a session, where CST is Central Standard Time, but the planner took the query's call to be the same.
- Fix: the planner's copies of index expressions ignore the session's abbreviations, also in the lookup of `ON CONFLICT`. They match a query's call only if the session does not
  redefine the name, which a probe of the cached plan checks.
- Test: `TestZoneAbbreviationsOfSession`.
- Cost: such a session does not use that index. If the name is a column, that applies when the session redefines any name.
