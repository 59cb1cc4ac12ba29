# DO NOTHING ignores a unique index that is being built

- **Found by:** An independent tester of the core (a model).
- **Symptom:** A duplicate in that index gives 23505.
- **Open:** The index is maintained, but is no arbiter. Making it one would scan the table for every insert.
- **Test:** `do_nothing_ignores_building_unique_index.py` in testing/knownbugs, an expected failure.
