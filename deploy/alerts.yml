# Sample Prometheus rules. They assume that every node is scraped under job="tidewater".
# Give the targets of each cluster, such as a primary and its standby, their own value of a label `cluster`.
# docs/operating/runbooks.md says what to do about each alert.
groups:
  - name: tidewater
    rules:
      # The second part is for a cluster whose targets have all left discovery while another's remain.
      - alert: TidewaterClusterDown
        expr: >
          max by (cluster) (up{job="tidewater"}) == 0
          or (
            max by (cluster) (max_over_time(up{job="tidewater",cluster!=""}[1d]))
            unless max by (cluster) (up{job="tidewater"})
          )
          or max by (cluster) (tidewater_ready) == 0
          or absent(up{job="tidewater"})
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No node is up and ready"
          runbook: docs/operating/runbooks.md#tidewaterclusterdown

      # If no node is left to say how many there should be, the last day's most stands in.
      - alert: TidewaterNodeMissing
        expr: >
          (max by (cluster) (tidewater_cluster_nodes) or max_over_time(count by (cluster) (up{job="tidewater"})[1d:1m]))
          - count by (cluster) (up{job="tidewater"}) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} of the cluster's nodes are not among Prometheus's targets"
          runbook: docs/operating/runbooks.md#tidewaternodemissing

      - alert: TidewaterNodeDown
        expr: up{job="tidewater"} == 0 or tidewater_ready == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down or has not caught up"
          runbook: docs/operating/runbooks.md#tidewaternodedown

      - alert: TidewaterShardWithoutLeader
        expr: tidewater_replicas_leaderless > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} replicas on {{ $labels.instance }} have no leader; `tidewater status` says why"
          runbook: docs/operating/runbooks.md#tidewatershardwithoutleader

      # A shard whose every copy is down cannot report itself. The control group has a leader too.
      - alert: TidewaterShardMissing
        expr: max by (cluster) (tidewater_cluster_shards) + 1 - sum by (cluster) (tidewater_replicas_leading) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} shards are led by no node that answers; `tidewater status` names them"
          runbook: docs/operating/runbooks.md#tidewatershardmissing

      - alert: TidewaterCertificateExpiring
        expr: tidewater_certificate_expiry_timestamp_seconds - time() < 21 * 86400
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The TLS certificate of {{ $labels.instance }} runs out in {{ $value | humanizeDuration }}"
          runbook: docs/operating/runbooks.md#tidewatercertificateexpiring

      - alert: TidewaterQueueBehind
        expr: max by (queue) (tidewater_oldest_job_age_seconds) > 300
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Jobs in {{ $labels.queue }} have waited {{ $value | humanizeDuration }}"
          runbook: docs/operating/runbooks.md#tidewaterqueuebehind

      - alert: TidewaterNoWorkers
        expr: max by (queue) (tidewater_types_waiting{cause="no_workers"}) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "No worker handles {{ $value }} types in {{ $labels.queue }}"
          runbook: docs/operating/runbooks.md#tidewaternoworkers

      - alert: TidewaterRefusingEnqueues
        expr: max(max_over_time(tidewater_refusing[2m])) > 0
        labels: {severity: critical}
        annotations:
          summary: "Enqueues are refused for quota; `tidewater status` says what holds the disk"
          runbook: docs/operating/runbooks.md#tidewaterrefusingenqueues

      - alert: TidewaterClockWrong
        expr: tidewater_clock_error_seconds != 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.instance }} is off by {{ $value | humanizeDuration }}"
          runbook: docs/operating/runbooks.md#tidewaterclockwrong

      - alert: TidewaterClockGap
        expr: max(abs(tidewater_clock_gap_seconds)) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Cluster time is {{ $value | humanizeDuration }} away from the machines' clocks, and so are schedules"
          runbook: docs/operating/runbooks.md#tidewaterclockgap

      - alert: TidewaterCopiesOwed
        expr: tidewater_copies_owed_age_seconds > 15 * 60
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has put off writing payloads for over 15 minutes, as its disk is the limit"
          runbook: docs/operating/runbooks.md#tidewatercopiesowed

      - alert: TidewaterMirrorBehind
        expr: max(tidewater_mirror_lag_seconds) > 30
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The standby is over 30 seconds behind its primary, or has no whole copy
          runbook: docs/operating/runbooks.md#tidewatermirrorbehind

      - alert: TidewaterDiskFilling
        expr: >
          predict_linear(tidewater_disk_room_bytes[15m], 3600) < 0
          or tidewater_disk_room_bytes < 0.1 * tidewater_disk_quota_bytes
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is near its disk quota, or will reach it within an hour"
          runbook: docs/operating/runbooks.md#tidewaterdiskfilling

      # A queue with no jobs has no series, so the second part counts from zero. Old letters also appear
      # when a label changes hands or scraping begins, which its two conditions rule out.
      - alert: TidewaterDeadLettersGrowing
        expr: >
          sum by (queue) (tidewater_jobs_dead{queue!="*"}) - sum by (queue) (tidewater_jobs_dead offset 15m) > 0
          or (
            sum by (queue) (tidewater_jobs_dead)
            - sum by (queue) (tidewater_jobs_dead offset 15m or 0 * tidewater_jobs_dead) > 0
            unless on () sum(tidewater_jobs_dead) <= sum(tidewater_jobs_dead offset 15m)
            unless on () (up{job="tidewater"} unless on () up{job="tidewater"} offset 15m == 1)
          )
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.queue }} gained {{ $value }} dead letters in 15 minutes"
          runbook: docs/operating/runbooks.md#tidewaterdeadlettersgrowing

      - alert: TidewaterAttemptsFailing
        expr: >
          sum by (queue) (rate(tidewater_attempts_failed_total[5m]))
          > 0.2 * sum by (queue) (rate(tidewater_jobs_completed_total[5m]))
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "More than one attempt in six fails in {{ $labels.queue }}"
          runbook: docs/operating/runbooks.md#tidewaterattemptsfailing

      - alert: TidewaterLogNotRead
        expr: >
          min_over_time(tidewater_log_lines_waiting[5m]) > 100
          or sum without (kind) (increase(tidewater_log_lines_dropped_total[15m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "The log of {{ $labels.instance }} is not being read, so audit lines may be lost"
          runbook: docs/operating/runbooks.md#tidewaterlognotread

  # Scrape the relays of each outbox under a job of their own, whose name starts with "tidewater-outbox".
  - name: tidewater-outbox
    rules:
      - alert: TidewaterOutboxLagging
        expr: max by (job) (tidewater_outbox_lag_seconds) > 60
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "A row of {{ $labels.job }} has waited for {{ $value | humanizeDuration }}"
          runbook: docs/operating/runbooks.md#tidewateroutboxlagging

      - alert: TidewaterOutboxNotRelayed
        expr: max by (job) (up{job=~"tidewater-outbox.*"}) unless max by (job) (tidewater_outbox_active) == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "No relay of {{ $labels.job }} is at work"
          runbook: docs/operating/runbooks.md#tidewateroutboxnotrelayed

      - alert: TidewaterOutboxDatabaseDown
        expr: tidewater_outbox_database_up == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "PostgreSQL does not answer {{ $labels.instance }}"
          runbook: docs/operating/runbooks.md#tidewateroutboxdatabasedown

      - alert: TidewaterOutboxInvalidRows
        expr: max by (job) (tidewater_outbox_invalid_rows) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} rows of {{ $labels.job }} were set aside, and made no job"
          runbook: docs/operating/runbooks.md#tidewateroutboxinvalidrows
