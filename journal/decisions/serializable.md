# SERIALIZABLE

Snapshot isolation permits write skew. The level must never refuse a read-only page, and must cost the other levels nothing.

## Design

A writing transaction sends meta the hashes of the key prefixes that it read and wrote. Meta refuses it if a commit after its snapshot wrote one
of them. Every read then holds at the commit timestamp, so the commit order is serial, and a snapshot is a prefix of it.

| Option | Why it lost (by argument; none was built) |
| --- | --- |
| PostgreSQL's SSI, which needs two conflicts to abort | It must track read-only transactions, and can abort them. |
| The footprints that all commits already carry | They hash only the first key column, so all rows of a tenant would conflict. Meta would have to record every commit, and a report that writes one row would starve beside `READ COMMITTED` checkouts, which PostgreSQL ignores. |
| Exact key ranges in meta | Meta's log would hold row values, which `admin erase` must then remove. |
| Span locks in the stores against starvation | A second lock manager for a rare case. Table locks exist. |

## Details that the first design missed

- A foreign key's check as a read would refuse a checkout whenever another updates its seller. The `KEY SHARE` lock already holds until the commit. Only
  `ROLLBACK TO` releases it while the client keeps the knowledge, so only then does it become a read. The same holds for the outcome of an insert.
- Locking tables after two refusals would hang a person who interleaves two sessions by hand for the third time. So a refusal counts only if 16 commits ran beside it.
