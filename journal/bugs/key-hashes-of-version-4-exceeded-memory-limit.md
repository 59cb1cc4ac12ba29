# The key hashes of a transaction of version 4 exceeded the memory limit

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** Before `admin upgrade`, an insert of 6 million rows into a table with `publish = 'insert'` took a gateway with a limit of 256 MiB to 405 MiB, instead of 99 MiB.
- **Cause:** The check of net effects kept a hash of every changed key, and its commit put all of them in a map.
- **Fix:** A transaction keeps 524,288 hashes. After those, an omitted update or deletion counts as one of any changed row of its table.
- **Test:** `TestSummariesShareTheLimitOfKeyHashes`, `TestOmittedKeysCountAsAnyRow`.
- **Cost:** Until the upgrade, so large a transaction gets 0A000 even if its omitted operation concerns other rows.
