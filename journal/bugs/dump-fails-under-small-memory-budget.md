# A dump failed under a small memory budget of the database

- **Found by:** a developer (a model).
- **Symptom:** `ordex dump` gave 53200 for a row above the `ordex.query_memory_budget` of the database.
- **Cause:** Its session took that default.
- **Fix:** Dumps and their restores raise a smaller budget to the built-in 16 MB.
- **Test:** `TestSmallMemoryBudgetOfDatabaseIsIgnored`.
- **Cost:** None.
