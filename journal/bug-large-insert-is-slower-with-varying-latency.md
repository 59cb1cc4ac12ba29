# Large insert is slower with varying latency

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** if the latency between stores varies (10 to 40 ms one way), a large INSERT takes 1.5 to 2 times as long as before that commit, and longer than with a constant 40 ms.
- Cause: `internal/store/bulk_window.go`, `adaptLimit`: it takes any command over twice the all-time fastest for one that queued, and shrinks the window. With varying latency most commands are, although they wait only for the network. `fastestNanoseconds` is reset only after an idle second.
- **Open:** No fix was tried.
- **Test:** `large_insert_is_slower_with_varying_latency.py` in testing/knownbugs, an expected failure.
