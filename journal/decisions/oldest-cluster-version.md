# Running only at the last two cluster versions

## Problem

923b2079 ran at versions 2 and 3. That took 29 comparisons in 23 files, and several known wrong answers existed only at version 2,
where meta could not order a sequence's reset or check the names of concurrent commits.

## Decision

A build runs at its own version and at that of the last release. Older data opens after a full stop.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where does old data end? | At the newest version, logged before the leader serves | At version 3. It could not return to 0.2 from there either, and would need one more command. |
| How is a live version 2 peer found? | A node reports version 0 in its hello until it has learned one, and refuses a peer if neither knows of a supported version | Reporting `Supported.Oldest`: old peers adopt it, so a new store would activate version 3 without meta. Refusing every hello with version 2: a restarted node of 923b2079 sends that until it learns better, so no node could return to the old build. |
| When is it found? | Before the directory opens, by asking the meta members. For 923b2079 only the leader's answer is certain. | In the handshake alone: opening Pebble or the log already rewrites files. |
| All members are new, but old stores run | The leader waits, so the old binary can still return | Raising at once. It is safe, since the handshake refuses those stores, but it makes a mistaken rolling restart final. |

## Wrong guesses

- That log command 209 could carry version 4. 923b2079 applies it whatever its value, and checks only its checkpoint, so an old member kept running
  after `admin upgrade` (`TestOldMetaMemberExitsRightAfterUpgrade`). The raise is now command 210. A member also checks the value after each batch.
- That a restarted member knows its version. The commit index is not stored, so it applies its log only once there is a leader. A new and an old member
  would refuse to elect one together. The new one therefore looks for command 209 in its log (`TestMembersOfBothBuildsElectALeaderAfterPowerLoss`).
