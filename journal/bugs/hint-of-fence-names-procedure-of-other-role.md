# The hint of a fenced write can name the procedure of another role

- **Found by:** An independent tester of recent fixes (a model). No release has it.
- **Symptom:** After a cutover of a source without sequences, a role with `CREATE` on the database created `<fence>_sequences.drop_fence()`. The hint of 25006 then advised a `CALL` of it.
- **Cause:** `dropStatementQuery` finds that procedure by name alone. `migrate` checks its owner before it calls it, but the hint does not.
- **Open.** No fix was tried. Left to try: create that schema with the fence even if there is no sequence, so that its name is never free.
- **Test:** `hint_of_fence_names_procedure_of_other_role.py` in testing/knownbugs, an expected failure.
