# Concurrent large inserts took a gateway to the edge of its memory limit

- **Found by** a developer who repeated the tests of memory limits (a model).
- **Symptom.** On a busy machine, the trigger "idle transactions" of `TestResidentMemoryStaysWithinTheLimit` mostly peaked near 224 of 256 MiB, but at 247 and 250 in 2 of 19 runs. No run exceeded the limit.
- **Causes.** With 55 MiB reserved, the heap had 200.
  - A flush allocated the next buffer at once, although its statement then waited for memory. These unreserved buffers took 67 MiB.
  - Each request grew by appending, which left several times its size as garbage. One slow collection let the heap grow by 74 MB.
- **Fix.** The next buffer starts with a sixteenth of its capacity. A request starts with the size of the previous one for its group. The highest peak of 44 runs was then 238 MiB.
- **Attempt that failed.** The first change alone left a peak of 252 MiB in 9 runs of a script with the same statements.
- **Tests:** `TestNextBufferStaysSmallUntilItFills` and `TestRequestStartsWithTheCapacityOfItsPredecessor` in `kv/transaction`. The second fails without its change.
- **Cost.** One more copy of 288 KiB per flush. Speed was not measured. A flush still holds its writes twice, in requests and encoded, and reserves them once.
