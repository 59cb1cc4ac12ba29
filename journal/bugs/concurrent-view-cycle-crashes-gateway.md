# A concurrent cycle of views ended a gateway

- **Found by:** An independent tester of the core (a model).
- **Symptom:** Two concurrent CREATE OR REPLACE VIEW committed a cycle, and a query of a view that names one of them as `regclass` overflowed the stack.
- **Cause:** Each transaction looked for a cycle in its own catalog, and gave new versions only to direct dependencies. The walk that lists a query's tables had no set of visited views.
- **Fix:** Replacing a view to which another refers gives a new version to every view that it leads to, so the later commit fails with 40001. The walk visits each view once, which also covers a stored cycle.
- **Test:** `TestConcurrentReplacementsCannotCloseCycleOfViews` and `TestQueryVisitsEachNamedViewOnce`.
- **Cost:** Concurrent replacements of views that lead to a common view can now conflict, as those that read it directly did.
