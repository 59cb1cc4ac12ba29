# Old meta members acknowledge schema changes while all stores are down

- **Found by:** The developer of the fixes to recovery (a model), as what they leave.
- **Symptom:** After `admin recover`, the recovered members and the stores stopped, and three old members started. A restarted gateway created a table, which
  was gone when the others returned.
- **Cause:** Only the stores tell old members of the recovery, and a new leader serves if they do not answer within 0.5 s.
- **Open:** [Asking the stores](old-meta-members-acknowledge-lost-changes.md) closed the case in which they run. Waiting for them without a limit would deadlock
  a full restart, since a store answers only once it is registered.
- **Left to try:** Send a store's saved timestamp in `RegisterStoreRequest`, and serve only registrations until enough stores have sent theirs.
- **Test:** `old_meta_members_acknowledge_changes_while_stores_are_down.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
