# The ballast stayed large after a restart

- **Found by** an independent tester of the storage fixes (a model), by reading.
- **Symptom.** A store that restarted with a nearly full disk kept a quarter of its reserve allocated after space was freed.
- **Cause.** Each process assumed that the ballast had no allocation.
- **Fix.** It reads the allocation of the file when it starts.
- **Test.** `TestLargeBallastOfAnEarlierProcessShrinks` in `store`.
- **Cost.** None.
