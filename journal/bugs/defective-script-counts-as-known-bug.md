# A script that could not run counted as an expected failure

- **Found by:** A second reader of the tests of known bugs (a model).
- **Symptom:** A script with a syntax error, or any script without psycopg, passed. One in `timing_dependent` that called a removed helper was skipped.
- **Cause:** Python exits with 1, the code of a shown bug, before the harness has installed its handler. Every other code counted as a missed trigger.
- **Fix:** The code 1 needs the line `BUG: `. An unknown name gives the code 3, which always fails. A timeout in `timing_dependent` is still skipped, so that load cannot fail CI.
- **Test:** By hand, with three scripts: a syntax error and an unknown method fail, and a timeout is skipped.
- **Cost:** None.
