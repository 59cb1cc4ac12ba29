# Wide rows exceed limit of small store

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** one session that inserts rows of 3.5 MB one at a time takes stores of 128 MiB to 157-194 MiB, and stores of 192 MiB to 224 MiB
- Likely cause, not profiled: `internal/store/cache_capacity.go` reacts only after a collection and with 16 MiB of headroom, and the pause for scarce memory in `internal/store/bulk_window.go` is 40 us per 512 bytes, at most about 0.25 s per command.
- **Open:** No fix was tried.
- **Test:** `wide_rows_exceed_limit_of_small_store.py` in testing/knownbugs, an expected failure.
