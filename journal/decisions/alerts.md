# Alerts from the view of meta's leader

This entry was written from the code. There is no record of other options that were built, or of a measured cost.

**Problem.** A dead store, a group with two replicas, a filling disk and a stalled backup fail no query, so alerts on errors miss them. A dead process also cannot report itself.

| Choice | Reason |
| --- | --- |
| Meta's leader exports the health of stores, members and groups | It already has their heartbeats, for `admin status`. |
| It computes those gauges at each scrape, and unregisters them when it stops leading | A former leader would otherwise keep exporting an outdated view. |
| Replaced and removed stores have no series | Their alerts would never end. |
| Each rule in [alerts.yml](../../deploy/alerts.yml) has a duration, from 30 s to 15 minutes | An election or a short restart should alert nobody. |

Without a leader those series are absent. `OrdexHasNoMetaLeader` covers that time.

**Test.** `TestPrometheusAlertsOnlyOnFaults` runs Prometheus beside a cluster under load. No alert may fire, and each query of the dashboard must have a value.
It then fills a disk, breaks the archive and kills a store, and expects four alerts. It accepts pending ones, unless `-firing-alerts` makes it outlast the durations.
It requires none of the other rules to fire.
