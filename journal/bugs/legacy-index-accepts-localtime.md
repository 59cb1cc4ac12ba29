# A legacy index accepts the zone localtime

- **Found by:** The developer of the Unicode fix (a model).
- **Symptom:** On a cluster with legacy definitions, a new index with one of their functions accepts the zone `localtime` from a column.
- **Cause:** The refusal belonged to the revised functions, and [a definition has only one kind](go-unicode-rules-differ-from-postgres.md).
- **Fix:** The refusal has its own mark, which every new legacy index gets at cluster version 3. A change of a column's type and a dump keep it. An index of d01c3c0, also one from its dump, does not get it, since its table may have such rows.
- **Test:** `TestOnlyNewLegacyIndexRefusesHostZone`.
- **Cost:** The field `refuses_host_zone` in descriptors, which d01c3c0 ignores.
