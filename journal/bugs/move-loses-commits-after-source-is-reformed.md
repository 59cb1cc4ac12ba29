# A move lost commits after its source was re-formed

- **Found by** an independent tester of replication (a model).
- **Symptom.** 38 to 80 of about 370 acknowledged inserts were missing after `admin merge`.
- **Cause.** The re-formed source had lost the start of the export, and so kept no remainder. The next transfer started the export again and
  reused the view in the destination. The commits between the re-formation and that start were in neither.
- **Fix and cost.** [The same fix](move-loses-rows-after-destination-is-reformed.md): a move has one transfer. A source also refuses to read a remainder that is not frozen.
- **Tests.** `TestSourceExportsOnceAndOnlyAFrozenRemainder`, `TestTransferDoesNotRelyOnAnEarlierView`, and the `source` case of the model's
  `TestReuseOfAViewLosesKeysAfterEitherReformation`. The script still reaches its trigger: meta cancels the move with "an earlier transfer has copied
  another view", which only a source that has lost the start of its export can provoke.
- **Fault runs.** `reform_move_source` re-forms the source after the view, while a client commits. With the old rule planted, it found the loss in 9 of 10 short runs
  on six stores without the balancer, in 3 of 3 with settings from the seed, and in 1 of 2 full runs.
- **Failed attempt.** That fault first paused the old leader, and missed the planted bug in 3 of 3 runs. The new epoch waited 3 s for files from the
  paused store, and the next transfer was already queued when it began to commit. The fault now kills the leader, and hides that from meta.
