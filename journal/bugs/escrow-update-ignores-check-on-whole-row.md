# An escrow update ignored a CHECK on the whole row

- **Found by:** An independent tester of escrow (a model).
- **Symptom:** With `CHECK ((to_jsonb(stock) ->> 'quantity')::integer >= 0)`, two decrements of 7 from 10 both committed.
- **Cause:** The planner skipped a constraint whose stored text named no assigned column. A reference to the whole row names none.
- **Fix:** It binds every constraint, and uses the columns that the bound condition reads. `WHERE` and `RETURNING` already did.
- **Test:** `TestEscrow` in `sql/transaction`: "indexes and constraints".
- **Cost:** Planning an escrow update binds all constraints of its table.
