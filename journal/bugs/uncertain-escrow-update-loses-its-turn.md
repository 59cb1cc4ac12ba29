# An uncertain escrow update starved in three ways

- **Found by:** An independent tester of the core (a model). None needs a fault.
- **Symptom:** Each of these waited for over 20 s: an update that reads a timestamp column beside 100 clients that assign it; the same beside four, with 70 ms between zones; and one that needs the last 10 units beside
  overlapping smaller ones that roll back.
- **Cause:** [The record of the waiter](later-escrow-assignment-starves-beside-slow-ones.md) was deleted with the key's last lock, just when its turn had come. It lasted only 50 ms between two requests. And no update yielded to a waiter in its own direction.
- **Fix:** The table keeps the turn apart from the key's locks, for as long as an ordinary waiter keeps its position. A waiter for bounds gets one too, after a second. The three took about 2.6, 5 and 1.1 s.
- **Test:** `TestExcludedUpdateKeepsItsTurnBetweenRequests` and `TestUpdateThatNeedsAllUnitsIsOvertakenOnlyBriefly` in `store/locktable`. Each failed with its part of the fix disabled.
- **Cost:** Once an update has been uncertain for a second, later ones in its direction wait while the holders drain (not timed). One that is cancelled between two requests delays them for up to 0.5 s.
- **Limit:** A key has one turn, so nothing yields while its earliest waiter is behind an idle holder.
