# setval of several sequences fails after their users have ended

- **Found by:** An independent tester of the sequence fixes (a model).
- **Symptom:** After ALTER SEQUENCE, a query with a `setval` in each row gives 40001 although no user remains. d01c3c0 succeeds.
- **Open:** The check always asks for a second attempt, which a query gets only before its first row. No fix was tried.
- **Test:** `setval_of_several_sequences_fails_after_users_ended.py` in testing/knownbugs, an expected failure.
