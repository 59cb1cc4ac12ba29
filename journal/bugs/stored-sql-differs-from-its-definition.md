# Stored SQL differed from its definition

- **Found by:** an independent tester of assumptions (a model).
- **How it showed:** `x::pg_catalog.bpchar` was stored as `char`, so a view cut its values and a CHECK accepted a forbidden one. Other definitions lost a column name or quotes, or made every INSERT fail.
- **Cause:** The deparser's text was trusted. The parentheses that Ordex adds broke type modifiers and `FROM` functions, and doubled the estimated depth.
- **Fix:** `FormatExpression` corrects the known mistakes, parses its result, and gives 0A000 unless the trees are equal. Parentheses around an operation add no depth.
- **Test:** `TestFormattingCorrectsTheDeparser`, `TestTextThatMeansSomethingElseIsRefused`. About 8,700 queries from the repository's tests and a list of rare syntax were formatted once by hand; that found unquoted argument names and windows named like keywords.
- **Cost:** A second parse for each definition. `FROM nullif(...)` and `FROM json_array(...)` still cannot be stored, and now get 0A000.
