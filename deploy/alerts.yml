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
        expr: sum(rate(ordex_gateway_errors_total{sqlstate="58000"}[1m])) > 0 or max(ordex_meta_unavailable_groups) > 0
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
      - alert: OrdexStoreIsDown
        expr: min by (store) (ordex_meta_store_up) == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: 'Store {{ $labels.store }} sends no heartbeats. ordex admin status has its address.'
      - alert: OrdexGroupsAreUnderReplicated
        expr: max(ordex_meta_under_replicated_groups) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: '{{ $value }} groups have fewer than three replicas, so one more failure can stop them.'
      - alert: OrdexMetaMemberIsDown
        expr: min by (member) (ordex_meta_member_up) == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: 'The meta member {{ $labels.member }} does not vote.'
      - alert: OrdexDiskIsNearlyFull
        expr: max by (store) (1 - ordex_meta_store_available_bytes / ordex_meta_store_capacity_bytes) >= 0.8
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: 'Store {{ $labels.store }} has used {{ $value | humanizePercentage }} of its disk. Add stores or delete data.'
      - alert: OrdexBackupIsStale
        expr: max by (slot) (ordex_meta_slot_lag_seconds{kind="archive"}) > 60
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: 'The continuous backup to {{ $labels.slot }} lacks recent commits. ordex admin status gives the cause.'
      - alert: OrdexSlotLags
        expr: max by (slot) (ordex_meta_slot_lag_seconds{kind="logical"}) > 60
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: 'The consumer of the replication slot {{ $labels.slot }} is behind. See pg_replication_slots.'
      - alert: OrdexStandbyLags
        expr: max by (location) (ordex_standby_lag_seconds) > 60
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: 'The standby of {{ $labels.location }} is behind.'
      - alert: OrdexCertificateExpiresSoon
        expr: ordex_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: 'The certificate of {{ $labels.instance }} expires within 30 days. Renew it with ordex certs.'
