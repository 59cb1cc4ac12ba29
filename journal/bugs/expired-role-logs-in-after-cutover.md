# A role that expired during a migration logged in after the cutover

- **Found by:** An independent tester of the recent fixes to the tools (a model).
- **Symptom:** `ALTER ROLE ... VALID UNTIL` with a past date locked a role out of the source, but not out of Ordex.
- **Cause:** The cutover looked only at `LOGIN`, `CONNECT` and the connection limits.
- **Fix:** An expired role counts as having lost its login.
- **Test:** `TestCutoverRevokesExpiredLoginsButIgnoresLimitOfDatabase`.
- **Cost:** None.
