# COPY buffered long rows without a reservation

- **Found by:** an independent tester of clients (a model).
- **Symptom:** 64 clients with a line of 7 MB each took a gateway with a limit of 256 MiB to 630 MiB or more.
- **Cause:** `COPY` reserved a fixed 256 KiB, while its buffer grew with the row.
- **Fix:** The reader reserves three times the buffer before it grows, for `COPY` and for imports. The restore of a dump repeats a batch after 53000.
- **Test:** `TestBufferGrowsOnlyWithinReservation`.
- **Cost:** A `COPY` of long rows can wait for memory, or fail with 53000.
