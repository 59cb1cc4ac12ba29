# HAVING, windows and GROUPING read another key of a FULL JOIN than PostgreSQL

- **Found by:** An independent reviewer of the fixes to SQL (a model).
- **Symptom:** `SELECT k FROM a FULL JOIN b USING (k) GROUP BY GROUPING SETS (k, coalesce(a.k, b.k)) HAVING coalesce(a.k, b.k) > 2` gave NULL, and 3 in PostgreSQL 18.
- **Cause:** A reference [prefers the key that is written as it is](grouping-sets-confuse-using-column-and-coalesce.md). In these clauses PostgreSQL reads one key for both spellings, which looks like a defect of its own.
- **Open:** No fix was attempted.
- **Left to try:** Refusing such grouping sets with 0A000.
- **Test:** `grouping_reads_other_key_of_full_join.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
