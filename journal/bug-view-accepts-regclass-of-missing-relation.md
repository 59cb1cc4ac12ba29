# A view accepts the regclass of a missing relation

- **Found by:** The developer of the dump fixes (a model).
- **Symptom:** CREATE VIEW accepts `'missing'::regclass`, and PostgreSQL refuses its dump.
- **Open:** The name is looked up at each use. `ordex dump` names the view. No fix was tried.
- **Test:** `view_accepts_regclass_of_missing_relation.py` in testing/knownbugs, an expected failure.
