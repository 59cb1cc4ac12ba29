# Prometheus rules for one cluster. Scrape /metrics of every process.
groups:
  - name: ordex
    rules:
      - alert: OrdexHasNoMetaLeader
        expr: absent(ordex_meta_leader == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No meta member leads, so no query can start.
      - alert: OrdexDataIsUnavailable
        expr: sum(rate(ordex_gateway_errors_total{sqlstate="58000"}[1m])) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Queries find no replica. See ordex admin status.
      - alert: OrdexDisksAreFull
        expr: sum(rate(ordex_gateway_errors_total{sqlstate="53100"}[1m])) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Writes are refused. Add stores or delete data.
      - alert: OrdexGatewayIsOverloaded
        expr: rate(ordex_gateway_errors_total{sqlstate="53000"}[1m]) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} refuses queries.'
      - alert: OrdexStoreIsAvoided
        expr: max(ordex_kv_avoided_stores) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: A store is slow or unreachable. ordex admin status names it.
      - alert: OrdexOldVersionsAccumulate
        expr: max(delta(ordex_meta_gc_watermark[30m])) == 0 and max(delta(ordex_meta_timestamp[30m])) > 1000
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: An old snapshot holds back garbage collection. See pg_stat_activity.
      - alert: OrdexReplicaIsDamaged
        expr: ordex_store_damaged_replicas > 0
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: '{{ $labels.instance }} has a damaged file that no copy has repaired.'
