# A volatile argument of an aggregate, or key of a window, was evaluated twice

- **Found by:** An independent tester of clients (a model). Release 0.4 has it too.
- **Symptom:** `array_agg(DISTINCT floor(random() * 20))` had duplicates, and one with `ORDER BY` of its argument was not sorted. `row_number() OVER w` exceeded `count(*) OVER w` for a volatile `PARTITION BY`.
- **Cause:** The distinct key, the sort key and the function each had a copy of the expression, as did each call over the window and each bound of `RANGE`.
- **Fix:** Such an argument or key has a slot, which its repetitions read.
- **Test:** The queries of aggregates and windows in `repetition.sql` in `testing/differential`, which fail without the fix.
- **Cost:** None.
