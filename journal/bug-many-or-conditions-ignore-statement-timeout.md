# Many or conditions ignore statement timeout

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** 1,500 conditions `(a > n OR c = n)` on two indexed columns take 28 s to plan under a `statement_timeout` of 1 s, and 3,000 take 73 s.
- Cause, not fully traced: one goroutine dump after 5 s was in `matchBranches` (planner/span/derive.go:102), below optimizer/access.go:66, choice.go:68 and search.go:107-174, so the search goes on after the timeout, outside `listRewrites`, where the fix checks. It is slow only if both branches have an index. 3,000 times `a + b <> n AND (a = n OR a = n + 1 AND b = 2)` took 13 s.
- **Open:** No fix was tried.
- **Test:** `many_or_conditions_ignore_statement_timeout.py` in testing/knownbugs, an expected failure.
