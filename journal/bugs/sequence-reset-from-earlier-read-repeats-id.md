# Sequence reset from earlier read repeats id

- **Found by** an independent tester (a model) of the core.
- **Symptom:** after `BEGIN; ALTER SEQUENCE s ...; SELECT max(id)`, three ways to move the sequence escape the check of 5ea0e64, both transactions commit, and an ID repeats (1, 2, 2).
- **Cause, from reading:** `ddl/sequence_lock.go` does not connect these resets with the earlier read.
- **Fix:** [One lock for tables and sequences](../decisions/object-locks.md): `ALTER SEQUENCE` waits for the users.
- **Test:** `TestResetFromEarlierReadRepeatsNoID`.
