# An import gave up a healthy store after one broken link

- **Found by** an independent tester of backups and imports (a model).
- **Symptom.** An import of 1 s took 35 to 38 s, and sent its input twice.
- **Cause.** The gateway sought no relay, and after 30 s declared the store lost for all senders.
- **Fix, tests and cost.** [Relays for bulk jobs](create-index-stalls-on-one-broken-link.md).
