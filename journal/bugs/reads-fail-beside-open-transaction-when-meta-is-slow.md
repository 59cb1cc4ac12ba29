# Reads beside an open transaction failed when meta was 200 ms away

- **Found by** an independent tester (a model).
- **Symptom.** Every read of a row with an intent failed with 58000.
- **Cause.** A store abandoned its status lookup at each member after 100 or 150 ms, and the longer timeouts began only after the read's own second had passed.
- **Fix.** An overdue lookup stays open while the next member is asked, and the first reply wins.
- **Tests.** `TestStatusLookupAcceptsAnOverdueReply` in `api/metaclient`.
- **Cost.** A goroutine for each call.
