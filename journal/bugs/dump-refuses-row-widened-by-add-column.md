# A row that ADD COLUMN has widened stops a dump

- **Found by:** An independent reader of the documents (a model).
- **Symptom:** `ordex dump` fails once a row with its added defaults exceeds 8 MiB.
- **Cause:** ADD COLUMN rewrites no row, and so checked no size, while a restore took rows of 8 MiB.
- **Fix:** A dump and its restore take rows of 32 MiB, the limit of their text, which also covers tables that d01c3c0 widened. ADD COLUMN refuses defaults of more than 8 MiB in all, so that a row of 4 MiB stays below that limit even as hexadecimal text.
- **Rejected:** Reading the rows in ADD COLUMN, which would take a lock and a scan, and leave existing tables without a dump.
- **Test:** `TestRowThatAddedColumnEnlargedIsRestored`. By hand, six rows of 10 MB and of 31 MB from d01c3c0 were dumped, restored, checked and backed up with processes of 512 MiB.
- **Cost:** The new limit of ADD COLUMN; no new row could take those defaults anyway. With the default query budget, deleting a restored row of 10 MB gave 53200, and so did dumping one of 31 MB again. A gateway of 128 MiB restored rows of 10 MB, but gave 53000 for dumping them again and for restoring those of 31 MB.
