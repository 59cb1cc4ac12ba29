# A view could not name itself in a regclass literal

- **Found by:** an independent reviewer of recent fixes (a model).
- **Symptom:** `CREATE OR REPLACE VIEW` gave 42P17 if the literal named the view, or one that reads it.
- **Cause:** The literal had become a dependency, which the check for cycles counts.
- **Fix:** A literal that would close a cycle gets no dependency, and is looked up at each use, as on d01c3c0.
- **Test:** `TestViewThatNamesItselfIsRestored`.
- **Cost:** Such a literal does not follow a rename.
