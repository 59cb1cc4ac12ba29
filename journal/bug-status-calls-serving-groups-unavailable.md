# The status calls serving groups unavailable

- **Found by:** An independent tester of the fixes for blocked disks (a model).
- **Symptom:** While `data/` blocks on all stores of a group, `admin status` counts it as unavailable, although it serves. d01c3c0 reports it correctly.
- **Open:** Meta drops the replica reports of a stalled store. Passing them on would stop the repair of that store's other groups, so it was not done.
- **Test:** `status_calls_serving_groups_unavailable.py` in testing/knownbugs, an expected failure.
