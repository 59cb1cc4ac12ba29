# A long operator chain ended the gateway

- **Found by:** an independent stress tester (a model).
- **How it showed:** 28,800 additions, with `join(1)` or `(SELECT 1 AS case)` as every 480th operand, gave SIGSEGV in the C parser.
- **Cause:** The estimate of a tree's depth took `join` for the end of an operand, and a label `case` for an open level. The C stack relied on that estimate alone. Reading the scanner showed two more such inputs: `1_0. UNION`, and the labels `case` and `end` around set operations.
- **Fix:** A parse of more than 256 tokens runs on a thread whose stack has 2 KiB for each token (`parser/stack.go`). The estimate is corrected too, because serializing a deep tree takes quadratic time.
- **Test:** `TestKeywordsAsNamesDoNotHideDepth`, `TestStackSufficesWithoutDepthLimit`.
- **Cost:** Such a parse creates a thread. Statements in the plan cache are not parsed.
