# Scanning a key range instead of fetching rows

**Problem.** A report on last week's orders read 24,000 index entries and fetched each row through the gateway, in four times PostgreSQL's time.
Those rows have adjacent IDs, but the planner cannot know that.

| Option | Assessment |
| --- | --- |
| A statistic for the correlation of each column with the primary key | Not built. One backdated row widens the range to the whole table. |
| Let a scan of the range compete with the fetches | Not built. Both read as many keys, so the loser would do half of its work. |
| Have the stores compute the least ID, the greatest and the count from the index, and scan if a third of the range matches | Chosen. The test is exact. A report on scattered rows pays one more pass over its index entries. |

On 300,000 orders, with old and new gateways alternating three times on a busy machine, that report went from 48–67 ms of CPU to 16–29,
and from a median of 36–42 ms to 16–19. A report through a skip scan (delivery times by carrier) did not change. The cost for scattered rows was not measured.
