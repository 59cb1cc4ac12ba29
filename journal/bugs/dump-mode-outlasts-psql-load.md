# The mode of a dump outlasted its load with psql

- **Found by:** an independent reviewer of recent fixes (a model).
- **Symptom:** Later statements of that session skipped a `CHECK` in `COPY`, and gave new tables no default privileges.
- **Cause:** `ordex.dump_mode` had both effects, and nothing reset it. A reset alone would leave them to a load that stops early, and to any role that sets the mode.
- **Fix:** The mode has neither effect, and the dump resets it. A `CHECK` that is not immutable is added after the rows as `NOT VALID`, and validated last. `ordex restore` revokes the target's default privileges in the transaction that creates each relation.
- **Test:** `TestLoadLeavesNoModeInSession`, `TestRowsThatPassedMutableChecksAreRestored`, `TestCheckThatFailsAfterDumpIsRestoredAsNotValid`, `TestRestoreIgnoresDefaultPrivilegesOfTarget`.
- **Cost:** The dump and the load each scan a table once more for each such constraint (not timed). A constraint that a row fails stays `NOT VALID`. psql applies the target's default privileges, as on d01c3c0.
