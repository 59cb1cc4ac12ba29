# Nested competing plans exhausted a gateway's memory

- **Found by:** The script of [an earlier bug](nested-grouped-joins-exhaust-planner.md), which a developer (a model) ran again. No release has it.
- **Symptom:** A chain of 20 `WITH` queries, each with a join and a `LIMIT`, took a gateway of 256 MiB past 768 MiB.
- **Cause:** Each competing plan has its own copy of its subqueries' steps, and nothing reserved those. The search used to be refused first,
  but [a shorter one](report-exhausts-the-planner.md) completes.
- **Fix:** After 4,000 copies of queries, the emitter adds no competing plans, and reserves memory for each further copy. That chain now returns its rows, with a peak of 125 MiB.
- **Test:** `TestNestedCompetingPlansAreBounded`, whose plan has 128 MiB without the fix. A patched build also aborted 4,439 emissions of the planner's and the session's tests halfway, without a panic.
- **Cost:** The rest of such a statement runs only its preferred plans.
