# Defaults of the source broke a migration

- **Found by:** An independent tester of the operator's tools (a model). The developer then went through the settings of PostgreSQL 14 and 18.
- **Symptom:** With `quote_all_identifiers` every cutover failed on its own trigger, and a `transaction_timeout` ended it with 25P04. With `array_nulls = off` the subscription
  of a failback stored the text `NULL` for NULL elements. With `exit_on_error`, `cutover --failback` lost its connection.
- **Cause:** The connections inherited those defaults. A subscription has those of its owner, and no settings of its own.
- **Fix:** The connections override them, and `transform_null_equals`, `backslash_quote`, `xmloption`, `default_tablespace`, `default_table_access_method`, `enable_tidscan`,
  `gin_fuzzy_search_limit` and `tcp_user_timeout`. A superuser's `cutover` and `failback` turn `event_triggers` on, which the fence needs. `check` names the tables with arrays
  while `array_nulls` is off for the role, and `cutover --failback` refuses them before it changes anything.
- **Rejected:** Changing the role's defaults, which its other sessions have too. A second superuser as the subscription's owner, which would outlast it.
  Overriding `lc_monetary`, which gives `money` its scale, or limits of resources such as `temp_file_limit`.
- **Test:** `source_settings_test.go` in `tools/migrate`.
- **Cost:** A migration that release 0.4 began under `quote_all_identifiers` sees a changed schema, and must be canceled. A default that only stops the subscription,
  such as a timeout, still does, which `failback` reports.
