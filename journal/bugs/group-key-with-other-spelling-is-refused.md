# A group key with another spelling was refused

- **Found by:** The developer (a model) of [an earlier fix](repeated-key-expression-is-not-recognized.md).
- **Symptom:** 42803 or 42P10 if a subquery in GROUP BY, DISTINCT ON or ORDER BY and its repetition qualified a column differently.
- **Cause:** Occurrences are compared by their syntax, before their names are resolved.
- **Fix:** After such an error, the statement is bound again and records the qualifiers that each unqualified column could have. The next binding ignores those
  in the comparison. This repeats while a binding reaches new references.
- **Failed attempt:** Counting all recorded references as progress. A view is parsed into new nodes for each binding, so a true 42803 over a view looped until its timeout.
- **Test:** `keys.sql` in `testing/differential`.
- **Cost:** A statement with a subquery that fails with 42803 or 42P10 is bound at least twice more. Others are bound as before.
- **Remains:** Other differences, such as a schema before a table's name, still give 42803. `group_key_with_other_spelling_is_refused.py` in testing/knownbugs shows it.
