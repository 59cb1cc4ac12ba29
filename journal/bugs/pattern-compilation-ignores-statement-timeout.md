# Compiling a case-insensitive pattern ignored the timeout

- **Found by:** A developer (a model), while adding cancellation points to expressions.
- **Symptom:** `~* repeat('\S', 2000)` ran for many seconds after `statement_timeout`.
- **Cause:** Go's parser folds the case of every character of every class, and cannot be interrupted.
- **Fix:** Patterns spell out their cases, so Go folds nothing. Under the legacy rules, each distinct bracket expression is folded once, after a cancellation point.
- **Test:** `TestFoldingOfBracketsIsInterruptible`, `TestFoldedBracketsKeepTheirMeaning`.
- **Cost:** A case-insensitive pattern is longer once its cases are spelled out. Not timed.
- **Remains:** Under the legacy rules, the brackets after a malformed one are folded in one step. No input is known that makes this slow: of two malformed prefixes before 1,000 `\S`, one was refused, and one took under 0.1 s.
