# An import failed after 112 s with a retry timeout of 10 s

- **Found by:** an independent tester of privileges and dumps (a model).
- **Symptom:** With a row that did not fit the gateway's memory, `ordex import --retry-timeout 10s` failed after 112 s.
- **Cause:** The sample skips up to 100 bad rows in a row, and took 53000 for one. Each attempt waited for memory, before any retry began.
- **Fix:** The sample ends at the first 53000. The same import then failed after 13 s (one run each).
- **Test:** None for the duration, which is the only difference. `TestLargeRowFitsSmallGateway` takes this path.
- **Cost:** A brief shortage of memory can shorten the sample, and so make the first ranges less even.
