# A restart with two full disks left a group without a leader

Found by an independent tester of the fixes to stores (a model). The trigger was never released.

## Symptom

Two disks were under half of their reserve. The store that had fallen behind restarted, and then the third one. The group never committed again, and reads gave 58000.

## Cause

The restart freed the [ballast](delete-on-full-disks-stops-all-stores.md), so the stale store no longer counted as exhausted. The leader relied on it for the quorum, although it refused the snapshot that it needed, and withheld all entries from the follower that had the log.

## Fix

A follower that refuses its snapshot does not count towards the quorum that allows withholding.

## Test

`TestExhaustedFollowerGetsEntriesWhileTheOtherRefusesItsSnapshot` in replication.

## Cost

None.
