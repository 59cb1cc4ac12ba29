# set_config with NULL did nothing

- **Found by** an independent tester of clients (a model).
- **How it showed:** an anonymous request on a pooled connection kept the previous user's setting or role.
- **Cause:** the function was registered as strict.
- **Fix:** a NULL value resets the setting, a NULL `is_local` is false, and a NULL name gives 22004.
- **Test:** `session/testdata/setting_resets.sql`.
- **Cost:** none.
