# A restarted meta member did not find a leader at a new address

- **Found by:** An independent tester of faults and operations (a model).
- **Symptom:** While a replaced member led, another that restarted with its former `--meta` stayed silent.
- **Cause:** Followers forwarded a join only if the leader's ID was missing from the list, and a replacement has its predecessor's ID.
- **Fix:** In meta, followers forward every join.
- **Test:** `TestRestartedMetaMemberFindsAReplacementThatLeads` in `replication`.
- **Cost:** The leader gets each join up to once per member.
