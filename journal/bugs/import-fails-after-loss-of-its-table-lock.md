# An import failed for good when it lost the lock of its table

- **Found by:** `ordex chaos` with seed 7101, on a machine with a load average of 150, beside a blocked disk of meta.
- **Symptom:** The import ended with 55000, "the session's advisory locks were released", although it had taken none.
- **Cause:** Its last step commits under the owner of its table lock. The loss of that owner has the same code as a table that is not empty, which ends the job.
- **Fix:** That loss gives 40001, after which the command restarts the import.
- **Test:** `TestImportRestartsAfterTheLossOfItsTableLock` in `sql/jobs`, which fails without the fix. The fault run was not repeated.
- **Cost:** The restart sends the rows again.
