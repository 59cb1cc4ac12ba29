# A schema change conflicts with the upgrade's own change of definitions

- **State:** Open.
- **Found by:** `TestGatewaysOfBothReleasesShareDefinitions`, once, on a machine with nine runnable threads per core.
- **Symptom:** A transaction with two `ALTER TYPE` got 40001 right after `admin upgrade` from version 3. Nothing was lost.
- **Cause:** `StoreBoundDefinitions` skips locked tables, but takes no lock, and views have none. Its commit can so precede that of an open migration.
- **Tried:** No fix. The test repeats the transaction after that 40001 only, once the definitions are stored.
- **Left to try:** Let `Rebase` and the commit accept a descriptor that differs only in its format.
- **Test:** The expected failure `migration_conflicts_with_upgrade_of_definitions`.
