# The documents contradicted each other

An independent reader of the documents (a model) listed 14 pairs of statements in d01c3c0 that could not both hold.

| Subject | Resolution |
| --- | --- |
| Advisory locks end after 15 s of silence, but no timeout may cause a wrong answer | The system changed: a connection that has lost a lock commits nothing under it. |
| One row could exceed the query's budget | [The system changed](computed-values-exceed-query-budget.md). |
| `erase` kept the values of a dropped column | [The system changed](erase-keeps-dropped-column.md). |
| Sequences could repeat values | [The system changed](uncommitted-sequence-change-repeats-values.md). |
| 40001 at READ COMMITTED from `scatter` and `merge` | The document changed. A move cannot take a range with open writes, so without the abort one idle transaction would block the operator for up to 4 h. Automatic moves abort nothing. |
| 58000 after 15 s, or after 30 s for writes | The document changed. The longer wait covers the re-formation of a group, and only turns errors into successes. Queued reads [now time out](queued-read-never-times-out.md). |
| Snapshots expire after 4 h, or also after 10 million commits | The document changed. The limit bounds meta's commit records at about 1 GB, and an expired snapshot gives 72000, never a wrong answer. |
| A schema change at REPEATABLE READ can still fail its commit | The changelog changed. A fixed snapshot cannot see the writes that preceded the lock. |
| `restore --table` can fail and leave the table | The document changed. The rows are what the user needs, and the error names the foreign key that they violate. |
| I25 is unconditional, but the planner meets it for 99.9% of pages | It remains a known issue, with two seeds as expected failures. |
| Writes fail while two replicas are down, or the group continues from the third | The document changed. Both hold, in that order. |
| The SQL is that of PostgreSQL 18, and the reported version is 17 | Both hold, and the document says so. |
| `fleet` needs every host in the certificate | Both hold: it collects metrics, which deployment.md lists as a reason. |
| The HAProxy example relied on timeouts that are off | Its comment changed. Keepalives end the connections of dead peers. |

The changes of documents cost nothing at run time. Each linked file has the cost of its change of the system.
