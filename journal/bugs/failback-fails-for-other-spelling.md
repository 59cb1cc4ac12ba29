# A failback failed for a value that the source spells otherwise

- **Found by:** An independent tester of the recent fixes to the tools (a model).
- **Symptom:** A `macaddr` column had become `text`, and the application wrote an address in upper case. Every `failback` reported a difference, which no change of the source could remove.
- **Cause:** The comparison read the text of both databases, and the source prints its own spelling.
- **Fix:** After the cutover, the values of such a column are converted by the source before they are compared. Arrays and composite types of the user's own are not, since their input can run a domain's `CHECK` as a superuser.
- **Test:** `TestFailbackAcceptsOtherSpellingsOfColumnsThatBecameText`.
- **Cost:** Such a column is read once more, and its values with another spelling must fit into one statement.
