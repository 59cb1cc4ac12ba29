# Large insert is slower with varying latency

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** if the latency between stores varies (10 to 40 ms one way), a large INSERT takes 1.5 to 2 times as long as before that commit, and longer than with a constant 40 ms.
- Cause: `internal/store/bulk_window.go`, `adaptLimit`: it takes any command over twice the all-time fastest for one that queued, and shrinks the window. With varying latency most commands are, although they wait only for the network. `fastestNanoseconds` is reset only after an idle second.
- **Open, after a failed attempt:** Comparing a command with the median round trip of the pings (`Host.GetLatency`), where that exceeds the fastest command, gave 3.4, 3.5 and 3.3 s against 6.2, 6.9 and 4.0 s.
  But [small writes beside large ones](small-writes-time-out-beside-bulk-writes.md) then exceeded 1 s in 4 of 6 alternating runs, against 1 of 6, at a load of about 40 on 32 cores. A lack of CPU probably slows the pings too, which widens the window.
- **Cost:** None, since nothing changed.
- **Test:** `large_insert_is_slower_with_varying_latency.py` in testing/knownbugs, an expected failure.
