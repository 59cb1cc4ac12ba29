# A busy connection was ended without 57P01

- Found by: an independent tester of clients (a model).
- Symptom: after `pg_terminate_backend` or the end of a drain, the client of a running statement saw only a lost connection.
- Cause: both directions of the socket were shut down before the statement was canceled.
- Fix: only reading is shut down at first. The connection sends FATAL 57P01, and is shut down whole after 1 s. A statement that ends otherwise, such as a commit, still reports its own outcome first.
- Test: `testTermination`.
- Cost: a terminated session whose client does not read lasts up to 1 s longer.
