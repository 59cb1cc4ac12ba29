# Reflected default has other spelling

- **Found by** an independent tester (a model) of clients.
- **Symptom:** defaults are reflected in a spelling that ORMs do not recognize: TypeORM's synchronize and migration:generate never converge for `default: () => 'CURRENT_DATE'` or `'CURRENT_TIMESTAMP(6)'`, and ActiveRecord reads no default for `1e-5`, `.5` or `interval '2' hour`.
- **Cause, from reading:** formatDefault (called at planner/stored.go:316) normalizes only string literals; other nodes keep the deparser's text.
- **Open:** No fix was tried. **Cost:** None.
- **Test:** `reflected_default_has_other_spelling.py` in testing/knownbugs, an expected failure.
