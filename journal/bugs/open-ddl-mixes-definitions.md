# An open transaction mixes both kinds of definitions

- **Found by:** An independent tester of [legacy definitions](go-unicode-rules-differ-from-postgres.md) (a model).
- **Symptom:** A schema change that stays open across `admin upgrade` commits a legacy definition beside revised ones, and joins then ignore the newer index.
- **Cause:** One legacy definition made the statements on its table use the legacy variants of all functions, and no commit checked that the catalog still agreed with its new definitions.
- **Fix:** Where both kinds exist, a statement uses the legacy variants of only the functions that its tables' legacy definitions call. If a concurrent transaction has committed the other variant of the same function, the commit fails with 40001, and a retry follows that transaction.
- **Rejected:** Marking the definition as revised at the commit, which would have to validate or build it again.
- **Test:** `TestLegacyTableAffectsOnlyFunctionsOfItsDefinitions` and `TestCommitRefusesOtherVariantOfConcurrentDefinition`.
- **Cost:** That 40001. The gateway checks against its own copy of the catalog, so two commits at the same moment can both pass, with the effect of a restore: each definition keeps its results. Loading a table parses every definition that may have such a call. Not timed.
