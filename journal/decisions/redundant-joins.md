# Redundant joins

`list_page` took 14.6 times PostgreSQL's time, since it ran a left join that its `DISTINCT` did not read. The optimizer now removes
such joins after normalization, so the stores compute the page and the count. The removal needs no cost comparison.

## Statements of Vendure and Medusa

The statements come from PostgreSQL's log of the unmodified applications, and ran through `psql` on 300,000 orders multiplied in SQL.
Both systems shared four cores of a busy machine. The figures are medians of eight runs, in ms. All results were equal.

| Statement | PostgreSQL | Ordex | Plan of Ordex |
| --- | --: | --: | --- |
| Vendure, page | 0.8 | 0.5 | |
| Vendure, total | 90 | 72 | |
| Vendure, page by last name | 61 | 219 | Both alternatives look up each order's customer; none starts at the customers. |
| Medusa, page | 71 | 347 | A scan with the first rows chosen in the stores competes with one that fetches each row. |
| Medusa, total | 16 | 6 | |
| Medusa, search page | 653 | 1,019 | Two address lookups for each order, and 21 `ILIKE` tests in the gateway. |
| Medusa, search total | 603 | 871 | The same. |

None of them has an unread left join, so the gaps have other causes. They were not profiled.
