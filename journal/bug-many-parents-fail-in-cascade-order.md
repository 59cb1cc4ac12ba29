# Many parents fail in cascade order

- **Found by:** The developer of the cascade fixes (a model).
- **Symptom:** Foreign key actions that succeed only in PostgreSQL's order still fail above 2,048 actions.
- **Open:** [The repetition row by row](bug-delete-of-two-parents-fails-in-cascade-order.md) is bounded, since it delays real violations.
- **Test:** `many_parents_fail_in_cascade_order.py` in testing/knownbugs, an expected failure.
