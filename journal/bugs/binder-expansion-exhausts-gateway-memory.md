# Expansions in the binder exhausted memory

- **Found by:** an independent tester of the catalog fixes (a model).
- **How it showed:** 30,000 `*` over 1,500 columns, or an index on `(1 MB literal || a) IN (b, b, ...)`, took a gateway past twice its memory limit.
- **Cause:** The target limit was checked after all expansions. IN and BETWEEN share their operand, which counted once, but the stored form and the text copy it.
- **Fix:** The target limit stops the expansion. Each copy counts, with the bytes of its constants, towards the statement's limit and reservation (`countCopies`). The expression of an index may have 200,000 terms, of which each 64 bytes of a constant are one.
- **Test:** `testExpansionsAreBounded`.
- **Cost:** Statements beyond these limits get 54001.
- **Related:** Each column, and each constant of an index, holds a copy of its enum; more than a commit can hold is now refused before encoding (`testCopiesOfEnumAreBounded`), but a smaller encoding is not reserved. Each new CHECK looks for cancellation (`testTimeoutEndsPlanning`).
