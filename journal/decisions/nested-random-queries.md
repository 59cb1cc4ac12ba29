# Random nested queries on large tables

The random schemas have at most a few hundred rows, so the planner never hashed a join of several tables, let a subquery drive a
page, or ran a step in passes. `PlanShapes` in `testing/differential` has a fixed schema with random values and indexes, joins along
foreign keys, and bounds the estimated rows of each query.

| Code | Seeds | Compared | Not compared | Differences |
| --- | --- | --- | --- | --- |
| Before the fixes | 500 to 502 | 8,948 | 52 | 482 |
| With the fixes, but for a guard that reads a window | 730000 to 730019, 730100 to 730119 | 102,120 | 332 over budget, 148 timed out after 2 s | 0 |
| 13d2987 | 740000 to 740003, 740100 to 740103 | 20,434 | 69 over budget, 17 timed out after 2 s | 0 |

The last two rows used `-shape-queries 2550 -multi-pass-interval 400 -shape-timeout 2s`, on a shared machine. The journal of each bug
says whether these queries find it.

A uniform grammar chose the required plans, and still missed three of the bugs: each needs several unlikely choices at once. Those
shapes now have productions of their own. Queries in nested passes take seconds each, so a long run has fewer of them.
