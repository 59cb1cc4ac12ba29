# A custom setting became undefined after its transaction

- **Found by:** An independent tester of clients (a model).
- **Symptom:** After `SET LOCAL app.tenant` had ended, `current_setting` gave NULL or 42704 instead of ''.
- **Cause:** A custom setting existed only while it had a value.
- **Fix:** The session remembers the names. They do not count toward the limit on settings, so no statement is newly refused.
- **Test:** `settings.sql` in `sql/session`.
- **Cost:** None.
- **Stated limit:** A session remembers 10,000 names, which count against its memory. At first it was 256, which `setting_resets.sql` exceeds.
