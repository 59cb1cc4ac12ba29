# An INSERT evaluated its serial column last

- **Found by:** An independent tester who acted as a user (a model).
- **Symptom:** `currval` of the row's own key stored the ID of the previous row.
- **Cause:** Omitted columns came after the listed ones, and each was evaluated when it was first read.
- **Fix:** Volatile defaults, and the volatile values of a single row, are evaluated in table order.
- **Test:** `keys.sql` in `testing/differential`.
- **Cost:** None that was measured.
- **See also:** [CREATE TABLE refused a default that names the table's own sequence](default-cannot-name-own-serial-sequence.md).
