# Sequence reset from earlier read repeats id

- **Found by** an independent tester (a model) of the core.
- **Symptom:** after `BEGIN; ALTER SEQUENCE s ...; SELECT max(id)`, three ways to move the sequence escape the check of 5ea0e64, both transactions commit, and an ID repeats (1, 2, 2).
- **Cause, from reading:** `ddl/sequence_lock.go` does not connect these resets with the earlier read.
- **Open:** No fix was tried. **Cost:** None.
- **Test:** `sequence_reset_from_earlier_read_repeats_id.py` in testing/knownbugs, an expected failure.
