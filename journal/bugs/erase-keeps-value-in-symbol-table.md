# Erasure left deleted values in symbol tables

- **Found by** an independent tester of storage (a model).
- **Symptom.** After `admin erase`, the footers of new segment files had a deleted surname.
- **Cause.** A store reused the symbol table of a column for later files, also after the rows that it was trained on were gone.
- **Fix.** Each file trains its own tables. Erasure also rewrites a file with a symbol that none of its entries has, which covers the files of earlier releases.
  Stores that d01c3c0 had left with the surname in 3 files had it in none after an erasure with the new build.
- **Test.** `TestSymbolTablesHoldOnlyTextOfTheirFile` in `data/segment`, and `TestEraseRewritesSymbolTablesOfVersion2` in `testing/upgrade` for the files of d01c3c0.
- **Cost.** One training for each compressed text column of each file, and 2.3 KiB of memory for its table. Erasure reads each such file until it has met all symbols.
  Erasing 500,000 fresh rows took 4.2, 2.2 and 2.0 s before, and 1.5, 1.6 and 6.1 s after, alternately on a shared, overloaded machine. Reads were not timed.
