# A filter with a list of a million values did not finish

- **Found by** an independent tester of storage (a model).
- **Symptom.** `= ANY($1)` with a million IDs over 100,000 rows gave no result in 40 s.
- **Cause.** Each request searches the list linearly eight times, and then sorts it. Its time limit ended it before the sort, so it handled a few rows.
- **Fix.** A request does not expire during that setup, and then runs at least as long again. A program above 256 KiB reserves memory like a large row, and the sort can be cancelled.
  The script's query now took 0.9 s.
- **Test.** `TestRequestOutlastsTheSetupOfItsList` in `store/reads`. The model test there now also runs with each time limit at 0.
- **Cost.** Such a request holds its admission longer. Every request still carries and sorts the list.
