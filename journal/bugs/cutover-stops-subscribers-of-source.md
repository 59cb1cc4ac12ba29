# The cutover stops the subscribers of the source

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** A subscriber of a publication `FOR ALL TABLES` stopped for good at the cutover, since it lacked the table `originals`, and got no write after the failback either.
- **Cause:** The cutover and the failback wrote the states of the sequences to a logged table.
- **Fix:** The table is filled while it is unlogged. The states, which the failback changes, are in sequences of their own.
- **Rejected:** Making the table unlogged for each update, which would fire the user's event triggers in each attempt of a failback.
- **Test:** `TestCutoverAndFailbackPublishNoTableOfTheirOwn`.
- **Cost:** One more sequence and lock in the source for each sequence. A subscriber's `REFRESH PUBLICATION` still asks for these tables while they exist.
