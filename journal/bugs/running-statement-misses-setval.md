# A running statement missed a setval

- **Found by:** The author of the earlier fix of `setval` (a model), by reading.
- **Symptom:** A gateway whose messages from meta were delayed gave 58 earlier values after `setval` had returned.
- **Cause:** A gateway uses its reserved values until its catalog is 100 ms old.
- **Fix:** `setval` waits that long if more than one value was reserved under the previous definition.
- **Test:** `TestSetvalWaitsUntilReservedValuesExpire`.
- **Cost:** 100 ms for each such `setval`. A restore, whose sequences are unused, does not wait.
