# Segment files used up the descriptors of a store

- **Found by** an independent tester of assumptions (a model).
- **Symptom.** All replicas exited with "too many open files".
- **Cause.** Every segment file stayed open.
- **Fix.** A file whose descriptor would be among the last half of `RLIMIT_NOFILE`, or the last 8,192, is opened for each read instead, 32 at a time.
  An open waits up to 10 s for a descriptor, because its failure counts as damage. Pebble keeps at most a quarter of the limit open.
- **Test.** `TestMoreFilesThanDescriptorsAreReadable` in `store/device`.
- **Cost.** Those files are read with blocking calls and an `open` each. This was not timed. The store logs a warning when it begins.
