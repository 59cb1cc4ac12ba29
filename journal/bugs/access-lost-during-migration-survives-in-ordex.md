# Access that a role lost during a migration survived in Ordex

- **Found by:** A developer (a model), while fixing the other holes of migrated roles.
- **Symptom:** A revoked membership, a dropped role and a replaced password still worked after the cutover. The manual only said that roles are copied once.
- **Cause:** Nothing read the roles after `start`.
- **Fix:** The state records what each role got. `cutover` revokes what the source has taken away since, and sets changed passwords.
- **Test:** `TestAccessThatIsLostDuringMigrationIsRevoked`.
- **Cost:** Two more queries in the pause.
