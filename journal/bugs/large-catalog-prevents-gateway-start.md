# No gateway started once the catalog exceeded 64 MiB

- **Found by:** independent testers of operations, replication and transactions (models).
- **How it showed:** After 275 views of 250 KB, a restarted gateway never accepted a client.
- **Cause:** Meta sent its complete view as one reply, and a frame has at most 64 MiB. The range map counts too, and a gateway behind the feed's log needs the same reply.
- **Fix:** Meta answers `ErrViewTooLarge`, and the client reads the view through `MethodStreamView`. A change that grows the descriptors past 256 MiB gets 54000, since every gateway holds them in memory.
- **Test:** `TestViewAboveFrameLimitReachesGateways`, `TestLaggingMirrorReadsLargeViewAsStream`, `TestFullCatalogCanOnlyShrink`.
- **Cost:** One new reply code and method. They are used at cluster version 2 too, since an affected cluster is at that version, but only where an older client fails anyway.
- **Rejected:** A limit alone, which neither opens an affected cluster nor bounds the range map.
