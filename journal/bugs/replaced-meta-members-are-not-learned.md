# Stores and gateways did not learn the addresses of replaced meta members

- **Found by** independent testers of operations and of replication (a model).
- **Symptom.** After all members had moved to new addresses, every query gave 58000 until each process was restarted.
- **Cause.** A client learned only the address of a leader, and only while it looked for one.
- **Fix.** The reply to each heartbeat of a store or gateway lists the members. Addresses are only added, so a leader's incomplete list does no harm.
- **Tests.** `TestClientsLearnAllMembersFromTheLeader` in `meta`.
- **Cost.** Five addresses in one reply a second. Older processes ignore them.
