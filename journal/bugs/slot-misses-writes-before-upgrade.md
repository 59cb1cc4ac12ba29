# A slot misses writes until the cluster is upgraded

- **Found by:** The developer of the fixes to logical replication (a model), as what they leave.
- **Symptom:** At cluster version 4, the slot lacked an update whose transaction then removed the table from the publication.
- **Cause:** A commit of that version has only its net effect, which is published under the definitions at its end.
- **Open:** [Events](../decisions/logical-replication-events.md) fix it from cluster version 5 on. Nodes of 0.4 would misread them.
- **Left to try:** Refuse such commits at version 4, which would also refuse ordinary migrations.
- **Test:** `slot_misses_writes_before_upgrade.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
