# A broken link between two leaders kept a moving range frozen

- **Found by** an independent tester of replication (a model).
- **Symptom.** An INSERT waited for 90 s, while every group was healthy.
- **Cause.** The source sought no relay for its requests, and [three transfers](move-to-lost-group-blocks-healthy-table.md) each waited 30 s.
- **Fix.** The source [uses the destination's stores as relays](create-index-stalls-on-one-broken-link.md), and the destination those of the
  source, from which it fetches files.
- **Test.** `TestMoveCrossesABrokenLinkBetweenLeaders`.
- **Cost.** One more network hop for each request of a move, only while the direct link is broken. Not timed.
