# A quoted type modifier was refused

- **Found by:** A developer of other fixes (a model).
- **Symptom:** `numeric(5, '0')` gave 42601. PostgreSQL accepts it, and gives 22P02 for `numeric(5, 1.5)`.
- **Cause:** Only an integer constant was accepted, whereas PostgreSQL parses any number, string or identifier as an integer.
- **Fix:** `parser.ParseTypeModifier` does the same.
- **Test:** `type_modifiers.sql` in `sql/ddl`.
- **Cost:** None.
- **Remains:** Such a cast in a stored expression gives 0A000. Earlier gateways could not bind the quoted form, and the integer is not the same syntax tree.
