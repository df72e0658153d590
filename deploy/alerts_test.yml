# promtool test rules deploy/alerts_test.yml
rule_files: [alerts.yml]
tests:
  - name: a failover and a short degrade raise no alert
    interval: 1m
    input_series:
      - {series: 'up{job="quorate",instance="a1"}', values: 1x4 0 1x9}
      - {series: 'up{job="quorate",instance="a2"}', values: 1x15}
      - {series: 'quorate_is_leader{job="quorate",instance="a1"}', values: 1x4 stale 0x9}
      - {series: 'quorate_is_leader{job="quorate",instance="a2"}', values: 0x4 1x10}
      - {series: 'quorate_scope_degraded{job="quorate",instance="a2",scope="strict"}', values: _x5 1 1 0x8}
      - {series: 'quorate_losses{job="quorate",instance="a2"}', values: 1x15}
      - {series: 'quorate_at_risk_writes{job="quorate",instance="a2"}', values: 5x15}
      - {series: 'quorate_safe_index{job="quorate",instance="a2"}', values: 0+600x15}
      - {series: 'quorate_certificate_expiry_timestamp_seconds{job="quorate",instance="a2"}', values: 1e8x15}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[15m])', eval_time: 15m, exp_samples: []}

  - name: the receipts alone show that a scope is degraded
    interval: 30s
    input_series:
      - {series: 'quorate_scope_degraded{job="quorate",scope="strict"}', values: 0x20}
      - {series: 'quorate_commits_total{job="quorate",scope="strict",reason="none"}', values: 0+70x20}
      - {series: 'quorate_commits_total{job="quorate",scope="strict",reason="timeout"}', values: 0+30x20}
      - {series: 'quorate_commits_total{job="quorate",scope="group_strict",reason="none"}', values: 0+95x20}
      - {series: 'quorate_commits_total{job="quorate",scope="group_strict",reason="timeout"}', values: 0+5x20}
    promql_expr_test:
      - expr: count by (alertname, scope) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{alertname="QuorateScopeDegraded",scope="strict"}', value: 1}]

  - name: a cluster that is entirely down has no leader
    interval: 1m
    input_series:
      - {series: 'up{job="quorate",instance="a1"}', values: 0x2}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples: [{labels: '{alertname="QuorateNoLeader"}', value: 1}]

  - name: routers have their own alerts, and need no leader among them
    interval: 1m
    input_series:
      - {series: 'up{job="quorate-router",instance="r1"}', values: 1x10}
      - {series: 'quorate_router_ready{job="quorate-router",instance="r1"}', values: 0x10}
      - {series: 'quorate_router_requests_total{job="quorate-router",instance="r1",result="OK"}', values: 0+50x10}
      - {series: 'quorate_router_requests_total{job="quorate-router",instance="r1",result="REFUSED"}', values: 0+50x10}
      - {series: 'quorate_router_rejected_connections_total{job="quorate-router",instance="r1"}', values: 0+1x10}
      - {series: 'quorate_router_certificate_expiry_timestamp_seconds{job="quorate-router",instance="r1"}', values: 86400x10}
      - {series: 'quorate_router_tls_reload_failed{job="quorate-router",instance="r1"}', values: 1x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="QuorateRouterNotReady"}', value: 1}
          - {labels: '{alertname="QuorateRequestsFailing"}', value: 1}
          - {labels: '{alertname="QuorateConnectionsRejected"}', value: 1}
          - {labels: '{alertname="QuorateCertificateExpiring"}', value: 1}
          - {labels: '{alertname="QuorateCertificateReloadFailed"}', value: 1}

  - name: the alerts of nodes can fire
    interval: 30s
    input_series:
      - {series: 'up{job="quorate"}', values: 0x140}
      - {series: quorate_fences, values: 1x140}
      - {series: quorate_losses, values: 0x120 1x20}
      - {series: 'quorate_requests_total{result="OK"}', values: 0+95x140}
      - {series: 'quorate_requests_total{result="REFUSED"}', values: 0+5x140}
      - {series: quorate_archived_timestamp_seconds, values: 1x140}
      - {series: quorate_disk_full, values: 1x140}
      - {series: 'quorate_memory_level{instance="a1"}', values: 1x140}
      - {series: 'quorate_memory_level{instance="a2"}', values: 2x140}
      - {series: quorate_disk_available_bytes, values: 1000-1x140}
      - {series: quorate_ready, values: 0x140}
      - {series: 'quorate_events_total{event="disk_repaired"}', values: _x100 1x40}
      - {series: quorate_set_aside_bytes, values: 4096x140}
      - {series: quorate_incarnation, values: 1x100 _x20 7x20}
      - {series: 'quorate_scope_degraded{scope="strict"}', values: 1x140}
      - {series: 'quorate_replica_lag_seconds{replica="c3"}', values: 2x140}
      - {series: quorate_at_risk_writes, values: 5x140}
      - {series: quorate_safe_index, values: 9x140}
      - {series: 'quorate_loop_busy_seconds_total{loop="engine"}', values: 0+27x140}
      - {series: quorate_client_connections_rejected_total, values: 0+1x140}
      - {series: quorate_clock_offset_seconds, values: -5x140}
      - {series: 'quorate_consumer_lag_seconds{consumer="mail"}', values: 61x140}
      - {series: quorate_certificate_expiry_timestamp_seconds, values: 86400x140}
    promql_expr_test:
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 70m
        exp_samples: [{labels: "{}", value: 22}]
