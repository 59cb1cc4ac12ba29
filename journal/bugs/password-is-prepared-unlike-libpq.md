# Passwords were prepared unlike libpq

- Found by: an independent tester of hidden assumptions (a model).
- Symptom: a role whose password had U+200B, or a character newer than Unicode 3.2 that NFKC maps to an older one, could not log in.
- Cause: libpq's SASLprep maps and checks in another order than the library's. The library also lacks U+1806 in table B.1.
- Fix: `preparePassword` follows libpq. Stored verifiers are used as they are, so whatever logged in before still does.
- Test: `TestPasswordIsPreparedAsInPostgres`.
- Cost: the built-in administrator's keys are derived at each start, so with such a character they change to libpq's.
