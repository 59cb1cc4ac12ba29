# Meta did not resume when a removed member restarted

- **Found by:** An independent tester of recovery (a model).
- **Symptom:** Two members were killed, and one returned. After two others were killed, the restart of the member that was still down gave three
  running members but no leader, and `admin status` named nobody.
- **Cause:** The leader had removed that member's voter, and later added a placeholder with a random Raft ID. The member resumed its removed ID, whose
  vote counted for nobody, while `canElect` counted it.
- **Fix:** A membership lists the removed voters, and the placeholder takes the removed ID. That is as safe as the return of a removed member that has
  kept running, which rejoins under its ID too. `canElect` counts only the Raft IDs of the newest change, so the status names the needed members where
  the list is absent.
- **Test:** `TestMetaResumesWithAMemberThatWasRemovedWhileItWasDown` and `TestMetaMemberWithAReplacedRaftIDCannotElect`.
- **Cost:** Two fields that release 0.4 ignores. A leader of that release, or a new epoch, drops the list, and meta then needs a fourth member in this
  case.
