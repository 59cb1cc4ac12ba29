# A slot misses writes until the cluster is upgraded

- **Found by:** The developer of the fixes to logical replication (a model), as what they leave.
- **Symptom:** At cluster version 4, the slot lacked an update whose transaction then removed the table from the publication.
- **Cause:** A commit of that version has only its net effect, which is published under the definitions at its end.
- **Fix:** [Events](../decisions/logical-replication-events.md) need cluster version 5, since nodes of 0.4 would misread them. Before that, the gateway summarizes what each statement
  has changed. If a logical slot exists, it refuses the commit where a subscriber would end with other rows: the changes' membership, filter, used columns or
  name differ at the commit, an omitted operation overwrites a published one, or a key changes in a publication with only some operations.
- **Test:** `TestIncompleteNetEffectIsRefusedAtVersion4`.
- **Cost:** Those transactions get 0A000 until `admin upgrade`, even if no slot reads their publication. Gateways of 0.4 refuse none of them.
