# Binary COPY TO STDOUT broke psycopg

- Found by: an independent tester who ran the drivers' own suites (a model).
- Symptom: `Copy.rows()` failed on every binary export.
- Cause: the header was a CopyData message of its own, which psycopg parses as a row.
- Fix: it goes with the first row or the trailer, as in PostgreSQL.
- Test: `TestProtocol`, which compares the messages with PostgreSQL's.
- Cost: none.
- The script also expected `Copy.rows()` to read an empty result. psycopg 3.1.7 fails on that with PostgreSQL 18 too, whose messages are byte for byte the same.
