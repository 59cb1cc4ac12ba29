# The fleet model's medians hid regressions

- **Found by:** A reader of the tests that 0.4 had loosened (a model).
- **Symptom:** Since a1d0e84d, three tests applied their limits to the median of five runs, so two runs could be arbitrarily bad.
- **Cause:** The model is not deterministic, and single runs reach those limits by chance.
- **Failed attempt:** A seed cannot fix a run, since Go's runtime draws the order of `select`, of maps and of simultaneous timers. With one thread, no
  collection and no signals for preemption, three processes gave three results. With a runtime that was also patched to have fixed seeds and no time
  slices, two of three agreed, probably because each thread has its own generator. A patched runtime would have to follow each release of Go.
- **Fix:** The rotation after the loss of a zone has its old limit in each of five runs; in 200 runs it was at most 40, against 48. The other figures
  have a lower limit for their mean, which one very bad run also raises.
- **Cost:** Five more runs of about 2 s.

The table has the chance of a failure, from resampling 200, 200 and 140 measured runs. A regression is modeled as a constant that is added to each.

| Figure | Added | One run, as before | Median of five | Mean, as now |
| --- | --- | --: | --: | --: |
| Page p99 beside a saturated store: 50 ms, or 45 for the mean of five | 0 | 0.5% | 0% | 0.002% |
| | 5 ms | 2.5% | 0% | 3.2% |
| | 10 ms | 16% | 3% | 92% |
| Imbalance of the remaining zones: 10%, or 7.5% for the mean of five | 0 | 0% | 0% | 0.001% |
| | 4% | 8.5% | 0.6% | 7.4% |
| | 7% | 30% | 16% | 72% |
| Rotation of a stalled gateway: 48 stores, or 45 for the mean of ten | 0 | 2.1% | 0% | 0.0003% |
| | 2 | 5.7% | 0.2% | 0.7% |
| | 4 | 24% | 9.5% | 28% |
| | 6 | 29% | 15% | 92% |

So the tests are at least as strict as one run for a regression of about 1.5 standard deviations or more. Removing the doubling of the interval between suspicions
raised the mean rotation only from 40.4 to 41.1 (40 runs), which none of the three forms detects.
