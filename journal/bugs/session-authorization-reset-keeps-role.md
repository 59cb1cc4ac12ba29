# Resetting the session authorization kept the role

- **Found by** an independent tester of clients (a model).
- **How it showed:** after `SET SESSION AUTHORIZATION DEFAULT`, the next user of a pooled connection had the previous role.
- **Cause:** the setting only compared the name.
- **Fix:** setting it ends `SET ROLE`, and resetting it resets `role`. `is_superuser` follows the role too.
- **Test:** `session/testdata/setting_resets.sql`.
- **Cost:** none.
