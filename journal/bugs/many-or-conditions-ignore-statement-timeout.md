# Planning many conditions ignored statement_timeout

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** 1,500 conditions `(a > n OR c = n)` on two indexed columns took 28 s to plan under a `statement_timeout` of 1 s.
- **Cause:** Each OR gives a rewrite, and the searches of those rewrites did not check for cancellation. A probe that records the longest time between two
  checks, over 37 shapes of large statements, showed the same in the binding of long ORs and of many aggregates, the factoring of an OR, and the derivation of spans.
- **Fix:** The binder checks at each expression, and the optimizer at each search, join step, rewrite and branch of an OR. Four quadratic loops without a check
  are now linear or cheap. The probe's longest interval fell from over 7 s to 0.4 s (one run each, on a shared machine).
- **Test:** `TestLoopsOverConditionsCheckCancellation`.
- **Cost:** A read of the statement's context at each check. Not timed. Without a timeout, such a statement still takes quadratic time to plan.
