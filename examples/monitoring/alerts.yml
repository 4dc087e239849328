# Prometheus rules for Tailbound. docs/monitoring.md says what to do about each alert.
#
# Every server reports the whole fleet, so these rules take `max` or `min` over servers and never
# `sum`. They expect one cluster; with several, add the cluster's label to each `by`.
groups:
  - name: tailbound-promises
    rules:
      # A burn rate of 1 is exactly the promised quantile. A window counts once it holds five times
      # the requests of which one may be late or fail, so a single slow request pages nobody.
      - record: tailbound:promise_burn:5m
        expr: |
          max by (service, target) (
            (1 - increase(tailbound_promise_good_requests_total[5m])
               / increase(tailbound_promise_requests_total[5m]))
            / (1 - tailbound_promise_objective_ratio)
            and increase(tailbound_promise_requests_total[5m])
              * (1 - tailbound_promise_objective_ratio) >= 5
          )
      - record: tailbound:promise_burn:1h
        expr: |
          max by (service, target) (
            (1 - increase(tailbound_promise_good_requests_total[1h])
               / increase(tailbound_promise_requests_total[1h]))
            / (1 - tailbound_promise_objective_ratio)
            and increase(tailbound_promise_requests_total[1h])
              * (1 - tailbound_promise_objective_ratio) >= 5
          )
      - alert: TailboundPromiseBurningFast
        expr: tailbound:promise_burn:5m > 5
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.service }} has over five times the late or failed requests that its {{ $labels.target }} allows."
          runbook: docs/monitoring.md#promises
      - alert: TailboundPromiseMissed
        expr: tailbound:promise_burn:1h > 1
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.service }} has missed its {{ $labels.target }} target over the last hour."
          runbook: docs/monitoring.md#promises
      - alert: TailboundPromiseBroken
        expr: max by (service) (tailbound_promise_state{state="broken"}) == 1
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "The promise of {{ $labels.service }} is broken."
          runbook: docs/monitoring.md#promises
      - alert: TailboundPromiseUnmeasured
        expr: |
          min by (service) (tailbound_promise_state{state="unmeasured"}) == 1
            unless max by (service) (tailbound_promise_idle) == 1
        for: 30m
        labels: { severity: ticket }
        annotations:
          summary: "Too few requests of {{ $labels.service }} are measured for its promise to be judged."
          runbook: docs/monitoring.md#promises
      - alert: TailboundRequestsFailing
        expr: |
          max by (service) (
            increase(tailbound_service_errors_total[5m])
              / sum without (source) (increase(tailbound_service_requests_total[5m]))
            and increase(tailbound_service_errors_total[5m]) >= 25
          ) > 0.05
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "{{ $value | humanizePercentage }} of the requests to {{ $labels.service }} fail."
          runbook: docs/monitoring.md#promises
      - alert: TailboundPromiseInDoubt
        expr: max by (service, cause, cure) (tailbound_promise_note{kind="doubt"}) == 1
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.service }} may be worse than measured, since {{ $labels.cause }}: {{ $labels.cure }}."
          runbook: docs/monitoring.md#promises

  - name: tailbound-fleet
    rules:
      - alert: TailboundHostsStale
        expr: min(tailbound_host_conditions{condition="stale"}) > 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "Some hosts have no fresh measurements, and get no guaranteed work."
          runbook: docs/monitoring.md#hosts
      - alert: TailboundFleetSilent
        expr: min(tailbound_host_conditions{condition="stale"}) > max(tailbound_hosts) / 4
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "Over a quarter of the hosts have no fresh measurements."
          runbook: docs/monitoring.md#hosts
      - alert: TailboundThrottleFailed
        expr: max(tailbound_host_conditions{condition="throttle_overdue"}) > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "A service stays over its target, and its host has not held batch work back."
          runbook: docs/monitoring.md#hosts
      - alert: TailboundBatchStarved
        expr: max(tailbound_batch_starved_seconds) > 1800
        labels: { severity: ticket }
        annotations:
          summary: "A job has waited half an hour without any task placed."
          runbook: docs/monitoring.md#hosts

  - name: tailbound-schedules
    rules:
      - alert: TailboundScheduledRunFailed
        expr: |
          max by (service) (tailbound_schedule_last_failure_timestamp_seconds)
            > max by (service) (tailbound_schedule_last_success_timestamp_seconds)
        labels: { severity: ticket }
        annotations:
          summary: "The last run of {{ $labels.service }} failed or was skipped."
          runbook: docs/monitoring.md#scheduled-jobs
      - alert: TailboundScheduledRunOverdue
        expr: time() - max by (service) (tailbound_schedule_next_run_timestamp_seconds > 0) > 3600
        labels: { severity: ticket }
        annotations:
          summary: "A run of {{ $labels.service }} was due over an hour ago, and has not started."
          runbook: docs/monitoring.md#scheduled-jobs

  - name: tailbound-servers
    rules:
      # `absent` also covers servers that cannot be scraped at all.
      - alert: TailboundNoQuorum
        expr: absent(tailbound_server_has_quorum == 1) or on () (max(changes(tailbound_server_applied_index[2m])) == 0)
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "The servers commit nothing. Tasks keep running, but none can be placed or replaced."
          runbook: docs/monitoring.md#servers
      - alert: TailboundServerMissing
        expr: sum(tailbound_server_has_quorum) < max(tailbound_server_voters)
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "A voting server is down, cut off or standing aside."
          runbook: docs/monitoring.md#servers
      - alert: TailboundServerDiskLow
        expr: tailbound_server_disk_free_bytes < 1024 * 1024 * 1024 + 4 * tailbound_server_snapshot_bytes and tailbound_server_held == 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} is short of disk for its log and snapshots."
          runbook: docs/monitoring.md#servers
      - alert: TailboundHistoryUnwritten
        expr: tailbound_server_history_unwritten == 1
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} cannot write its latency history."
          runbook: docs/monitoring.md#servers
      - alert: TailboundCertificateExpiring
        expr: tailbound_server_certificate_expiry_seconds - time() < 14 * 86400
        for: 1h
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} has failed to renew its certificate, which ends within two weeks."
          runbook: docs/monitoring.md#servers
      - alert: TailboundSiteCertificateExpiring
        expr: min by (host) (tailbound_gateway_certificate_expiry_seconds) - time() < 14 * 86400
        for: 1h
        labels: { severity: ticket }
        annotations:
          summary: "The certificate that the gateways serve for {{ $labels.host }} ends within two weeks."
          runbook: docs/monitoring.md#servers
