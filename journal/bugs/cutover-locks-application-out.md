# A cutover locked the application out of Ordex

- **Found by:** An independent tester of the recent fixes to the tools (a model).
- **Symptom:** The writes were stopped with `ALTER DATABASE ... CONNECTION LIMIT 0`. The cutover gave every ordinary role `NOLOGIN`, and reported only success.
- **Cause:** The revocation of lost access took the limit of the database for a loss of each role.
- **Fix:** It ignores that limit, and prints what it revokes.
- **Test:** `TestCutoverRevokesExpiredLoginsButIgnoresLimitOfDatabase`.
- **Cost:** None.
