# A view without columns failed every dump

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** `ordex dump` reported a syntax error.
- **Cause:** It wrote an empty column list.
- **Fix:** The list is left out.
- **Test:** `TestUnusualDefinitionsAreRestored`.
- **Cost:** None.
