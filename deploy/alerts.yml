# Prometheus alert rules. They assume one scrape job per cluster, named quorate or quorate-*.
# Routers belong to that job, or to one whose name ends in -router or -routers.
# Only the write leader reports replica and scope metrics, so those rules drop the instance label:
# a failover does not restart their timers.
groups:
  - name: quorate
    rules:
      - alert: QuorateNoLeader
        expr: max by (job) (quorate_is_leader or 0 * up{job=~"quorate(-.+)?", job!~".*-routers?"}) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No node is the write leader, so writes and linearizable reads fail.
          runbook: docs/operations/runbooks.md#no-leader

      - alert: QuorateFence
        expr: max by (job) (quorate_fences) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Tables are fenced, because unreachable nodes may hold acknowledged writes.
          runbook: docs/operations/runbooks.md#a-fence

      - alert: QuorateWritesLost
        expr: max by (job) (quorate_losses - min_over_time(quorate_losses[1h])) > 0
        labels: {severity: critical}
        annotations:
          summary: A loss record was added within the last hour.
          runbook: docs/operations/runbooks.md#a-fence

      - alert: QuorateArchiveBehind
        expr: time() - (max by (job) (max_over_time(quorate_archived_timestamp_seconds[1d])) > 0) > 30
        labels: {severity: critical}
        annotations:
          summary: The archive is over 30 s behind. It gets a gap once the nodes trim their logs.
          runbook: docs/operations/backup.md#archive

      - alert: QuorateRequestsFailing
        expr: >
          sum by (job) (rate(
            {__name__=~"quorate_requests_total|quorate_router_requests_total", result=~"REFUSED|ABORTED|UNKNOWN"}[2m]))
          / sum by (job) (rate({__name__=~"quorate_requests_total|quorate_router_requests_total"}[2m])) > 0.01
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of requests are refused, aborted or of unknown outcome."
          runbook: docs/operations/runbooks.md#refused-requests

      - alert: QuorateDiskFull
        expr: quorate_disk_full == 1
        labels: {severity: critical}
        annotations:
          summary: "Free space on {{ $labels.instance }} is below disk_reserve."
          runbook: docs/operations/runbooks.md#a-full-disk

      - alert: QuorateMemoryLow
        expr: quorate_memory_level == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The rows or the load of {{ $labels.instance }} are outgrowing its memory budget."
          runbook: docs/operations/runbooks.md#low-memory

      - alert: QuorateMemoryExhausted
        expr: quorate_memory_level >= 2
        labels: {severity: critical}
        annotations:
          summary: "The memory budget of {{ $labels.instance }} is exhausted."
          runbook: docs/operations/runbooks.md#low-memory

      - alert: QuorateDiskFilling
        expr: >-
          predict_linear(quorate_disk_available_bytes[6h], 86400) < 0
          or predict_linear(quorate_log_disk_available_bytes[6h], 86400) < 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} will be full within a day."
          runbook: docs/operations/runbooks.md#a-full-disk

      - alert: QuorateNodeDown
        expr: up{job=~"quorate(-.+)?"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          runbook: docs/operations/runbooks.md#a-lost-node-or-group

      - alert: QuorateNodeNotReady
        expr: quorate_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is not ready; its /readyz gives the reason."
          runbook: docs/operations/runbooks.md#a-lost-node-or-group

      - alert: QuorateRouterNotReady
        expr: quorate_router_ready == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Router {{ $labels.instance }} cannot serve its clients; its /readyz gives the reason."
          runbook: docs/operations/deploy.md#router

      - alert: QuorateDiskReplaced
        expr: changes(quorate_incarnation[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} rejoined after an empty, outdated or damaged disk."
          runbook: docs/operations/runbooks.md#a-lost-disk

      - alert: QuorateDiskDamaged
        # An event's series appears with its first occurrence, which increase() does not count.
        expr: >-
          increase(quorate_scrub_damage_total[1h]) > 0
          or increase(quorate_scrub_passes_total{result="error"}[1h]) > 0
          or quorate_events_total{event=~"disk_repaired|log_byte_corrected"}
          unless quorate_events_total{event=~"disk_repaired|log_byte_corrected"} == quorate_events_total offset 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has found a damaged or unreadable file; its log names it."
          runbook: docs/operations/runbooks.md#a-damaged-disk

      - alert: QuorateFilesSetAside
        expr: quorate_set_aside_bytes > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps {{ $value | humanize1024 }}B of set-aside files."
          runbook: docs/operations/runbooks.md#set-aside-files

      - alert: QuorateScopeDegraded
        # The gauge misses a scope of which between 10% and 50% of the receipts are degraded.
        expr: >
          max by (job, scope) (quorate_scope_degraded) == 1
          or sum by (job, scope) (rate(quorate_commits_total{reason!="none"}[2m]))
          / sum by (job, scope) (rate(quorate_commits_total[2m])) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Scope {{ $labels.scope }} commits under a fallback rule."
          runbook: docs/operations/runbooks.md#a-slow-replica

      - alert: QuorateReplicaLagging
        expr: max by (job, replica) (quorate_replica_lag_seconds) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Replica {{ $labels.replica }} lags by {{ $value | humanizeDuration }}."
          runbook: docs/operations/runbooks.md#a-slow-replica

      - alert: QuorateWritesAtRisk
        expr: quorate_at_risk_writes > 0 and delta(quorate_safe_index[1m]) == 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} acknowledged ASYNC writes are not reaching a majority."
          runbook: docs/operations/runbooks.md#a-slow-replica

      - alert: QuorateSaturated
        expr: rate(quorate_loop_busy_seconds_total[5m]) > 0.8
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.loop }} loop of {{ $labels.instance }} is over 80% busy."
          runbook: docs/operations/runbooks.md#refused-requests

      - alert: QuorateConnectionsRejected
        expr: rate(quorate_client_connections_rejected_total[2m]) > 0 or rate(quorate_router_rejected_connections_total[2m]) > 0
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is at its connection limit."
          runbook: docs/operations/runbooks.md#refused-requests

      - alert: QuorateClockWrong
        expr: abs(quorate_clock_offset_seconds) > 1 or quorate_clock_uncertainty_seconds > 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.instance }} differs from the cluster's by over a second."
          runbook: docs/operations/runbooks.md#wrong-clock

      - alert: QuorateCertificateExpiring
        expr: (quorate_certificate_expiry_timestamp_seconds or quorate_router_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate or authority of {{ $labels.instance }} expires within 30 days."
          runbook: docs/operations/maintenance.md#renewing-certificates

      - alert: QuorateCertificateReloadFailed
        expr: quorate_tls_reload_failed == 1 or quorate_router_tls_reload_failed == 1
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has invalid TLS files, and would not start with them."
          runbook: docs/operations/maintenance.md#renewing-certificates

      - alert: QuorateConsumerLagging
        expr: quorate_consumer_lag_seconds > 60
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The change feed's consumer {{ $labels.consumer }} is over a minute behind."
          runbook: docs/guide/feed.md

      - alert: QuorateAuditLogFailing
        expr: increase(quorate_audit_lost_lines_total[5m]) > 0 or min_over_time(quorate_audit_queued_lines[1m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot write its audit log."
          runbook: docs/operations/audit.md#a-failing-disk
