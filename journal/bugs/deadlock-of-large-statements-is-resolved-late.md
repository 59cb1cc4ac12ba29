# A deadlock of two large statements lasted over 30 s

- **Found by:** Independent testers of transactions and of the core (models).
- **Symptom:** Two transactions had each updated some rows, and then wrote all 30,000. Neither failed within 30 s on stores of 128 MiB, and one after 19 s with 1 GiB.
  PostgreSQL gives 40P01 after 1 s.
- **Cause:** Each cycle passed through a lock of a current statement, so each restarted up to 32 times, and every round prepared and undid megabytes.
- **Fix:** A large statement restarts three times for one transaction. The 40P01 then came after 8.9 and 9.0 s, and after 2.3 s with 1 GiB.
- **Remainder:** [Fixed later](deadlock-of-large-statements-lasts-seconds.md).
- **Test:** `TestLargeStatementRestartsThreeTimesForOneHolder` in `kv/transaction`.
- **Cost:** A large statement that meets one transaction in a fourth deadlock no longer yields, so the younger gets 40P01, as it would in the first in PostgreSQL.
