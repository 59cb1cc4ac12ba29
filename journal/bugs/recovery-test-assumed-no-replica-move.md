# A test of recovery assumed that no replica moves when meta is lost

**Found by:** a full CI run on an overloaded machine.

**Symptom:** `TestRecoveryDoesNotContinueFromReplacedStores` failed with "group 5 is still closed: its replicas may have been replaced", although all stores ran.

**Cause:** The test adds stores, so placement moves replicas until the test stops meta. A moving group has four voters between the promotion of the new replica
and the removal of the old one. Its record after the recovery has three stores, so it needs a confirmation of its own. The search adds that group only after the
first confirmation, and the test confirmed once. Delaying the removal of the voter gave the same error in 4 of 4 runs.

**Fix:** `confirmPlans` confirms again, but only if the error names such a group, no earlier plan has listed it, and the next plan does.
The two tests that wait for successors lose meta in the same state, and use it too.

**Attempts that failed:** Two cores (6 runs) and stopping the stores at fixed times after the start of a move (8 runs) did not show the failure.

**Test:** With the delay, the test passed in 4 of 4 runs, and all rows were intact.

**Cost:** None in the product. The first command waits a minute for that group, and then asks for another run.
