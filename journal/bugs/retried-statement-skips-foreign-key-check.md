# A retried statement let a later one skip a foreign key's check

- **Found by:** An independent tester of the core (a model).
- **Symptom:** A transaction whose first statement was retried, and then restarted, committed an order without its customer.
- **Cause:** The statements of a foreign key save their own starting state, which has the client's writes. The retry discarded those writes but not that state, so the restart
  restored a list of parents that the transaction no longer had. Children of its own parents need no check.
- **Fix:** Discarding a transaction's writes also resets the state that a restart returns to.
- **Test:** `testRetryForgetsParents` in `sql/transaction`. A first version let two inserts race, and hung in 2 of 3 runs when the other one won. An advisory lock now orders them.
- **Cost:** None.
