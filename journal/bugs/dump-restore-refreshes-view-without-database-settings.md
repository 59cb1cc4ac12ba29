# A restore refreshed materialized views without the database's settings

- **Found by:** An independent tester of the operator's tools (a model).
- **Symptom:** With `default_text_search_config = simple`, the restored view held English stems.
- **Cause:** The load's sessions began before `ALTER DATABASE`, and a dump repeated only the time zone for them.
- **Fix:** A dump repeats every setting that can change a result, before the refreshes and validations. `restore` does the same for earlier dumps.
- **Test:** `TestViewsAreRefreshedWithSettingsOfDatabase`.
- **Cost:** None.
