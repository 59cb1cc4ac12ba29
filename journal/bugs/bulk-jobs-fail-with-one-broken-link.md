# An import with a serial column failed while one link was broken

- **Found by** an independent tester of backups and imports (a model).
- **Symptom.** The import failed with 40001 after 48 s, and CREATE INDEX began 72 jobs in 7 minutes.
- **Cause.** The gateway sought no relay to the store, and parts with generated values cannot be sent again to another.
- **Fix, tests and cost.** [Relays for bulk jobs](create-index-stalls-on-one-broken-link.md).
