# A chain of UNION took cubic time to plan

- **Found by:** an independent tester (a model).
- **How it showed:** 900 one-row SELECTs joined by UNION outlasted the timeout and the memory limit.
- **Cause:** Only chains of UNION ALL were planned as a balanced tree.
- **Fix:** A UNION takes over the operands of the unions on its left, and removes duplicates once.
- **Test:** `TestChainOfUnionsRemovesDuplicatesOnce`.
- **Cost:** Duplicates of the inner unions pass through to the outermost. Chains of EXCEPT and INTERSECT are still nested.
