# A merged scan of many prefixes exceeds a small budget

- **Found by:** A review of the known issues (a model).
- **Symptom:** With a budget of 64 kB, a page over 200 prefixes of an index got 53200.
- **Cause:** Each prefix holds a position and a reply at once.
- **Open:** No fix was attempted.
- **Left to try:** Fall back to a scan of a few prefixes at a time, with a sort.
- **Test:** `merged_scan_exceeds_small_budget.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
