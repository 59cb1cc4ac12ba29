# An integer column stored a sequence value beyond its type

- **Found by** an independent tester of transactions (a model).
- **Symptom.** An `integer` serial column held 4294967297, which binary clients read as 1.
- **Cause.** An explicit `MAXVALUE` could exceed the column's type, and generated values were not checked.
- **Fix.** The bounds of a sequence are limited to its type, which is the column's. Widening the column makes the declared ones effective. The error is 2200H, where PostgreSQL gives 22003. [Later](rare-definitions-differ-from-postgres.md), serial and identity columns got 22003 too. Values that are already stored stay as they are.
- **Test.** `TestSequenceStaysWithinTypeOfItsColumn`.
- **Cost.** None.
