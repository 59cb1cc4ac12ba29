# An unfinished constraint outlasted its gateway by hours

- **Found by:** A review of the documents (a model).
- **Symptom:** After a gateway died during ADD CHECK or SET NOT NULL, writers had to satisfy the constraint until the GC watermark
  had passed its snapshot, which any long transaction delays.
- **Cause:** The watermark was the only sign that the statement had ended. An unfinished index already ends with its job's
  timeout, contrary to what the manual said.
- **Fix:** The pending constraint names its transaction. The cleanup asks meta to abort that if its gateway is dead, and then
  removes the constraint. A builder that was only paused cannot publish a constraint that is gone.
- **Test:** `TestCheckOfDeadGatewayIsRemovedBesideAnOlderSnapshot` in `sql/ddl`.
- **Cost:** A field in the descriptor, from cluster version 3 on. A build whose gateway is silent for 5 seconds may have to start
  again.
