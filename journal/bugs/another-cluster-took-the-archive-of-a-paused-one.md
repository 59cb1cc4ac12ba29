# Another cluster took the archive of a paused one

- **Found by:** A review of the manual's caveats (a model).
- **Symptom:** A cluster that wrote no log file for 3 s lost its location for good to any cluster that started archiving there. A former
  primary could archive again after `stop` and `--continuous`.
- **Cause:** Silence was the only evidence that a location was free.
- **Fix:** The file `owner` names the cluster until it stops. Only a successor replaces it: a promoted standby, or a cluster that was
  restored whole from the location, if the owner has been silent since. The replaced cluster is listed as fenced.
- **Rejected:** A longer wait: no duration tells a pause from a loss.
- **Test:** `TestOnlyASuccessorTakesTheArchiveOfASilentCluster`, `TestFormerPrimaryCannotArchiveAgain`.
- **Cost:** Any other cluster needs a new location, or the deletion of `owner`, after a cluster was lost without `backup stop`.
