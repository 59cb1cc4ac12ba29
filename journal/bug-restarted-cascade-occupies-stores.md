# Restarted cascade occupies stores

- **Found by:** A developer (a model).
- **Symptom:** after a conflict, a DELETE that cascades to 300,000 rows takes 17 s to over 40 s, against 0.7 s without one.
- **Open:** No fix was tried.
- **Test:** `restarted_cascade_occupies_stores.py` in testing/knownbugs, an expected failure.
