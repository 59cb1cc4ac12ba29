# A deep view or CHECK ended the gateway

- **Found by:** an independent tester of assumptions (a model).
- **How it showed:** 900 nested `CASE WHEN b OR b AND ...` in `CREATE VIEW` or `CHECK` gave SIGSEGV, also for a role without privileges.
- **Cause:** The deparser recurses on the C stack. Its input has a call around every operation, and is several times as deep as the limit assumes.
- **Fix:** The deparser gets 4 KiB of stack for each level of its input, which is measured on the tree. Text that is too deep to be parsed again gets 54001. Views and WITH queries could also nest about two million levels in the binder, so the heights of a statement's queries may sum to at most 50,000.
- **Test:** `TestDeepExpressionIsFormattedOrRefused`, `testChainOfDeepViews`.
- **Cost:** Formatting a deep expression creates a thread.
