# Run with: promtool test rules alerts.test.yml
rule_files: [alerts.yml]
evaluation_interval: 1m

tests:
  - name: a healthy cluster, with an idle service and a quiet one that had one slow request
    interval: 1m
    input_series:
      - { series: 'tailbound_server_has_quorum{instance="a"}', values: 1+0x90 }
      - { series: 'tailbound_server_held{instance="a"}', values: 0+0x90 }
      - { series: 'tailbound_server_voters{instance="a"}', values: 1+0x90 }
      - { series: 'tailbound_server_applied_index{instance="a"}', values: 0+60x90 }
      - { series: 'tailbound_server_disk_free_bytes{instance="a"}', values: 9000000000+0x90 }
      - { series: 'tailbound_server_snapshot_bytes{instance="a"}', values: 1000000+0x90 }
      - { series: 'tailbound_server_certificate_expiry_seconds{instance="a"}', values: 6000000+0x90 }
      - { series: 'tailbound_gateway_certificate_expiry_seconds{instance="g",host="shop.example"}', values: 6000000+0x90 }
      - { series: 'tailbound_hosts{instance="a"}', values: 8+0x90 }
      - { series: 'tailbound_host_conditions{instance="a",condition="stale"}', values: 0+0x90 }
      # One server's own lost feed says nothing about the hosts.
      - { series: 'tailbound_host_conditions{instance="b",condition="stale"}', values: 8+0x90 }
      - { series: 'tailbound_promise_objective_ratio{service="idle",target="p99"}', values: 0.99+0x90 }
      - { series: 'tailbound_promise_requests_total{service="idle",target="p99"}', values: 0+0x90 }
      - { series: 'tailbound_promise_good_requests_total{service="idle",target="p99"}', values: 0+0x90 }
      - { series: 'tailbound_promise_objective_ratio{service="quiet",target="p99"}', values: 0.99+0x90 }
      - { series: 'tailbound_promise_requests_total{service="quiet",target="p99"}', values: 0+1x90 }
      - { series: 'tailbound_promise_good_requests_total{service="quiet",target="p99"}', values: 0+1x59 59+1x30 }
      - { series: 'tailbound_service_requests_total{service="quiet",source="port"}', values: 0+1x90 }
      - { series: 'tailbound_service_errors_total{service="quiet"}', values: 0+0x59 1+0x30 }
      - { series: 'tailbound_promise_note{service="quiet",kind="caveat",cause="a",cure="b"}', values: 1+0x90 }
      # Half of what may be late, across a restart of the server.
      - { series: 'tailbound_promise_objective_ratio{service="busy",target="p99"}', values: 0.99+0x90 }
      - { series: 'tailbound_promise_requests_total{service="busy",target="p99"}', values: 0+1000x40 0+1000x49 }
      - { series: 'tailbound_promise_good_requests_total{service="busy",target="p99"}', values: 0+995x40 0+995x49 }
    promql_expr_test:
      - { expr: 'count_over_time(ALERTS{alertstate="firing"}[90m])', eval_time: 90m, exp_samples: [] }

  - name: promises in trouble
    interval: 1m
    input_series:
      - { series: 'tailbound_promise_objective_ratio{service="fast",target="p99"}', values: 0.99+0x90 }
      - { series: 'tailbound_promise_requests_total{service="fast",target="p99"}', values: 0+1000x90 }
      - { series: 'tailbound_promise_good_requests_total{service="fast",target="p99"}', values: 0+1000x80 80900+900x9 }
      - { series: 'tailbound_promise_objective_ratio{service="slow",target="p99.9"}', values: 0.999+0x90 }
      - { series: 'tailbound_promise_requests_total{service="slow",target="p99.9"}', values: 0+1000x90 }
      - { series: 'tailbound_promise_good_requests_total{service="slow",target="p99.9"}', values: 0+998x90 }
      - { series: 'tailbound_promise_state{service="down",state="broken"}', values: 1+0x90 }
      - { series: 'tailbound_promise_state{service="mute",state="unmeasured"}', values: 1+0x90 }
      - { series: 'tailbound_promise_idle{service="mute"}', values: 0+0x90 }
      - { series: 'tailbound_promise_state{service="asleep",state="unmeasured"}', values: 1+0x90 }
      - { series: 'tailbound_promise_idle{service="asleep"}', values: 1+0x90 }
      - { series: 'tailbound_service_requests_total{service="cache",source="port"}', values: 0+1000x90 }
      - { series: 'tailbound_service_requests_total{service="cache",source="spans"}', values: 0+0x90 }
      - { series: 'tailbound_service_errors_total{service="cache"}', values: 0+300x90 }
      - { series: 'tailbound_promise_note{service="dark",kind="doubt",cause="a",cure="b"}', values: 1+0x90 }
    promql_expr_test:
      - expr: 'count by (alertname, service) (ALERTS{alertstate="firing",service!=""})'
        eval_time: 90m
        exp_samples:
          - { labels: '{alertname="TailboundPromiseBurningFast",service="fast"}', value: 1 }
          - { labels: '{alertname="TailboundPromiseMissed",service="slow"}', value: 1 }
          - { labels: '{alertname="TailboundPromiseBroken",service="down"}', value: 1 }
          - { labels: '{alertname="TailboundPromiseUnmeasured",service="mute"}', value: 1 }
          - { labels: '{alertname="TailboundRequestsFailing",service="cache"}', value: 1 }
          - { labels: '{alertname="TailboundPromiseInDoubt",service="dark"}', value: 1 }

  - name: a fleet and its servers in trouble, under a leader that commits nothing
    interval: 1m
    input_series:
      - { series: 'tailbound_server_has_quorum{instance="a"}', values: 1+0x90 }
      - { series: 'tailbound_server_held{instance="a"}', values: 0+0x90 }
      - { series: 'tailbound_server_voters{instance="a"}', values: 3+0x90 }
      - { series: 'tailbound_server_applied_index{instance="a"}', values: 7+0x90 }
      - { series: 'tailbound_server_disk_free_bytes{instance="a"}', values: 500000000+0x90 }
      - { series: 'tailbound_server_snapshot_bytes{instance="a"}', values: 1000000+0x90 }
      - { series: 'tailbound_server_certificate_expiry_seconds{instance="a"}', values: 90000+0x90 }
      - { series: 'tailbound_gateway_certificate_expiry_seconds{instance="g",host="shop.example"}', values: 90000+0x90 }
      - { series: 'tailbound_hosts{instance="a"}', values: 8+0x90 }
      - { series: 'tailbound_host_conditions{instance="a",condition="stale"}', values: 3+0x90 }
      - { series: 'tailbound_host_conditions{instance="a",condition="throttle_overdue"}', values: 1+0x90 }
      - { series: 'tailbound_batch_starved_seconds{instance="a"}', values: 0+60x90 }
      - { series: 'tailbound_server_history_unwritten{instance="a"}', values: 1+0x90 }
    promql_expr_test:
      - expr: 'count by (alertname) (ALERTS{alertstate="firing"})'
        eval_time: 90m
        exp_samples:
          - { labels: '{alertname="TailboundHostsStale"}', value: 1 }
          - { labels: '{alertname="TailboundFleetSilent"}', value: 1 }
          - { labels: '{alertname="TailboundThrottleFailed"}', value: 1 }
          - { labels: '{alertname="TailboundBatchStarved"}', value: 1 }
          - { labels: '{alertname="TailboundNoQuorum"}', value: 1 }
          - { labels: '{alertname="TailboundServerMissing"}', value: 1 }
          - { labels: '{alertname="TailboundServerDiskLow"}', value: 1 }
          - { labels: '{alertname="TailboundHistoryUnwritten"}', value: 1 }
          - { labels: '{alertname="TailboundCertificateExpiring"}', value: 1 }
          - { labels: '{alertname="TailboundSiteCertificateExpiring"}', value: 1 }

  - name: scheduled jobs that are new, mended, failing and stuck
    interval: 1m
    input_series:
      - { series: 'tailbound_schedule_last_success_timestamp_seconds{service="new"}', values: 0+0x90 }
      - { series: 'tailbound_schedule_last_failure_timestamp_seconds{service="new"}', values: 0+0x90 }
      - { series: 'tailbound_schedule_next_run_timestamp_seconds{service="new"}', values: 86400+0x90 }
      - { series: 'tailbound_schedule_last_success_timestamp_seconds{service="mended"}', values: 0+0x30 1800+0x59 }
      - { series: 'tailbound_schedule_last_failure_timestamp_seconds{service="mended"}', values: 1+0x90 }
      - { series: 'tailbound_schedule_last_success_timestamp_seconds{service="failing"}', values: 0+0x90 }
      - { series: 'tailbound_schedule_last_failure_timestamp_seconds{service="failing"}', values: 0+0x30 1800+0x59 }
      - { series: 'tailbound_schedule_next_run_timestamp_seconds{service="stuck"}', values: 600+0x90 }
    promql_expr_test:
      - expr: 'count by (alertname, service) (ALERTS{alertstate="firing",service!=""})'
        eval_time: 90m
        exp_samples:
          - { labels: '{alertname="TailboundScheduledRunFailed",service="failing"}', value: 1 }
          - { labels: '{alertname="TailboundScheduledRunOverdue",service="stuck"}', value: 1 }

  - name: no server can be scraped
    interval: 1m
    input_series: []
    promql_expr_test:
      - expr: 'count by (alertname) (ALERTS{alertstate="firing"})'
        eval_time: 5m
        exp_samples:
          - { labels: '{alertname="TailboundNoQuorum"}', value: 1 }
