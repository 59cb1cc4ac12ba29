# A large catalog prevents the change of a publication

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** With 50 tables of 1 MB of definitions each, `ALTER`, `CREATE` and `DROP PUBLICATION` for all tables got 54000.
- **Cause:** By reading: `excludeWritersOfRepublishedTables` stores the whole descriptor of each affected table again.
- **Open:** No fix was attempted. It is a cost of [waiting for open writers](publication-change-drops-open-deletion.md), without which a subscriber loses
  writes.
- **Left to try:** A catalog edit that raises a descriptor's version without carrying the descriptor.
- **Test:** `large_catalog_prevents_change_of_publication.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
