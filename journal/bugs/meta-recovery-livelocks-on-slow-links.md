# Meta's members kept cancelling each other's recovery on slow links

**Found by** an independent tester of the core (a model). After a restart of all members with a round trip of 600 ms, meta had no leader for over 60 s, and passed through dozens of epochs.

**Cause.** An epoch that was fenced but not yet formed has no voters, so every other member took it for dead and fenced the next one, at a fixed interval below the duration of an attempt.

**Fix.** A member leaves each new epoch a random time to find a leader, which triples from 250 ms to 6 s (times one to two). The first attempt does not wait.
The script recovered in 12, 26 and 15 s, on a shared machine.

**Test.** `TestMetaRecoversOnSlowLinks`, which failed in 9 of 10 runs without the fix, and in none of 60 with it.

**Cost.** If a member dies during its attempt, the next one starts up to 0.5 s later, or up to 12 s after several failed epochs.
