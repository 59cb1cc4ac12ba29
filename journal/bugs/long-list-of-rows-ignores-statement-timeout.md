# Planning NOT IN with many rows ignored cancellation

- **Found by:** An independent tester (a model), as a lead.
- **Symptom:** With `statement_timeout = '1s'`, `(a, b) NOT IN` with 10,000 pairs ended after 3 s, and with 30,000 after 32 s.
- **Cause:** Each pair is an OR, and two loops took a pass over all conditions for each OR without a check for cancellation.
- **Fix:** The derivation of spans leaves the other ORs out of that pass, and the rewrite of each OR checks for cancellation. Both statements now end within 1.3 s (four runs each, on a shared machine).
- **Test:** `TestRewriteOfEachDisjunctionChecksCancellation`.
- **Cost:** None. Planning is still quadratic, and takes 0.7 s for 5,000 pairs.
- **Not reproduced:** A lead that 33 ORed `IN (subquery)` terms take seconds. Six forms with 10 to 100 terms were planned in at most 0.4 s.
