# An index on a column with the zone localtime depended on the machine

- **Found by:** A developer (a model), while fixing [the literal](localtime-zone-corrupts-index.md).
- **Symptom:** With different zones in a cluster, the index missed rows, accepted duplicates and returned a deleted row.
- **Cause:** Only literals were replaced by the name of the gateway's zone.
- **Fix:** An index that is created at cluster version 3 fails with 22023 for a row whose zone is `localtime`. It never has such an entry, so every row can be deleted.
- **Test:** `TestIndexRefusesComputedHostZone`.
- **Cost:** Such rows are refused.
- **Remains:** A legacy index accepts them, and needs machines with one zone: nothing records the zone of its entries, and refusing the name would leave them behind. `released_index_depends_on_machine_zone.py` in testing/knownbugs shows the dependence on the zone.
