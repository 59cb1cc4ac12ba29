# A step of an isolated gateway's clock refuses past reads

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** A gateway was cut off from meta, and only its clock stepped forward by 20 s and back. Once it reconnected, reads at the times of about 21 s got 72000, although meta's clock had never stepped.
- **Cause:** A regression of [the reports of clocks](clock-step-before-crash-of-meta-shifts-past-read.md). The leader took every step that a node had undone before it could report it for a step of its own clock.
- **Fix:** The report says how long the step lasted. The leader ignores one of over 1.5 s if it has read its own clock at least that often since its last reply to that node.
- **Failed:** A comparison with the longest gap between readings in the whole term. One earlier pause of the leader then made it accept the step again.
- **Test:** `TestUndoneStepOfOnlyAnIsolatedGatewayRefusesNoTime`. `TestUndoneStepOfAllClocksDuringIsolationIsRefused` and `TestLongUndoneStepCountsOnlyAfterAPauseOfTheLeader` are its controls.
- **Cost:** A step that a node has seen for less, or one during an election or a pause of the leader, is still taken for meta's. Meta cannot tell the two apart then, and a refusal is safe.
