# A waiter with a lock_timeout could be overtaken

- **Found by:** A reader who compared the documents (a model): the manual promises the order of the statements, and the internals made an exception.
- **Symptom:** A later statement got a row first, if the holder ended between two requests of a waiter that had a `lock_timeout`.
- **Cause:** Such a request did not ask for its position to be kept, since the gateway might not repeat it.
- **Fix:** Only the request with which the timeout expires gives up its position.
- **Test:** `TestDeferredWrites/WaiterWithLockTimeoutKeepsItsPosition` in `kv/transaction`.
- **Cost:** None.
