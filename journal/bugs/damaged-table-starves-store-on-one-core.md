# A damaged table starved a store on one core

- **Found by:** `ordex chaos`, seed 3002004, which a developer (a model) ran. Release 0.4 has the loop too.
- **Symptom:** A store with `--gomaxprocs=1` restarted without one of Pebble's tables. For over two minutes it used a whole core, its handshakes timed out,
  its replica was not repaired, and imports did not finish.
- **Cause:** Pebble's table statistics start a new goroutine for each retry of an unreadable table, without a delay. The store had started 7.4 million.
- **Fix:** The handler of background errors sleeps for 1 ms after a corruption.
- **First attempt:** It slept only for an error that names no file, to spare failed compactions. The statistics' error for a failed read does name one.
- **Test:** `TestTableStatisticsPauseBetweenReadsOfADamagedTable`, which fails without the fix. A real store without a table was repaired after 7 s before the fix, and after 1 s with it.
  The full stall did not repeat outside that seed's run.
- **Cost:** A compaction that meets damage holds Pebble's mutex for 1 ms longer.
