# A schema change conflicted with the upgrade's own change of definitions

- **Found by:** `TestGatewaysOfBothReleasesShareDefinitions`, once, on a machine with nine runnable threads per core.
- **Symptom:** A transaction with two `ALTER TYPE` got 40001 right after `admin upgrade` from version 3. Nothing was lost.
- **Cause:** `StoreBoundDefinitions` gives each descriptor a new version. It skips locked tables, but views have no lock, and nothing has one at version 3.
- **Fix:** The bound descriptor names its predecessor in `last_text_version`, and a transaction accepts it in place of that one. Before its commit, a transaction stores
  the bound form of what it has changed itself, so that no other gateway can do so in between.
- **Rejected:** Comparing the descriptors, since an unchanged copy with a new version is how a new dependent fails a concurrent `DROP`. Keeping the version, on which caches and standbys rely.
- **Test:** `TestOpenMigrationsSurviveTheStoringOfBoundDefinitions`, which got 40001 without the fix. `TestGatewaysOfBothReleasesShareDefinitions` no longer retries.
- **Cost:** One more commit for a migration that changes a descriptor in the text format. Gateways of 0.4 ignore the field and do not write it, so their conversions still conflict.
