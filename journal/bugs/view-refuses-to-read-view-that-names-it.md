# A view could not read a view that names it

- **Found by:** an independent reviewer of the fixes to dumps (a model).
- **Symptom:** `CREATE OR REPLACE VIEW` gave 42P17 if the new query read a view that has the replaced one only in a `regclass` literal.
- **Cause:** Since b63459b such a literal is a dependency. f760856 removed those that close a cycle only from the new definition.
- **Fix:** They are also removed from the views that the new definition leads to. The literal is then looked up at each use, as on d01c3c0.
- **Test:** `TestViewThatReadsViewNamingItIsRestored`.
- **Cost:** Such a literal no longer follows a rename. If the view was renamed earlier, the literal needs its dependency, and 42P17 remains.
