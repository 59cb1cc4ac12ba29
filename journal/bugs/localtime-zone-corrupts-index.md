# An index on the zone localtime depended on the machine

- **Found by:** An independent tester of compatibility (a model).
- **Symptom:** With different zones in a cluster, the index missed rows, accepted duplicates and returned a deleted row.
- **Cause:** Each process computed keys with its own zone.
- **Fix:** A new index stores the name of a built-in zone that has the gateway's offsets, or is refused if there is none. ON CONFLICT matches it under both names.
- **Test:** `TestIndexDoesNotStoreHostZone`, `TestZonesIgnoreHostAndLetterCase`.
- **Cost:** A query must name that zone to use the index.
- **Rejected:** Refusing the index would break dumps of d01c3c0, and UTC would change results.
- **Remains:** An index that d01c3c0 stored still needs machines with one zone. A new one [refuses the name in a column](localtime-in-column-corrupts-index.md). `released_index_depends_on_machine_zone.py` in testing/knownbugs shows the dependence on the zone.
- **Unfinished attempt:** The planner ignored a legacy index with the constant `localtime`. That leaves uniqueness, and a zone that a column supplies, dependent on the machine, and makes lookups scan the table where all machines have one zone. It was dropped unverified.
