# Sample Prometheus rules. They assume that every node is scraped under job="tidewater".
groups:
  - name: tidewater
    rules:
      - alert: TidewaterNodeDown
        expr: up{job="tidewater"} == 0 or tidewater_ready == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down or has not caught up"

      - alert: TidewaterShardWithoutLeader
        expr: tidewater_replicas_leaderless > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} replicas on {{ $labels.instance }} have no leader; `tidewater status` says why"

      - alert: TidewaterCertificateExpiring
        expr: tidewater_certificate_expiry_timestamp_seconds - time() < 21 * 86400
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The TLS certificate of {{ $labels.instance }} runs out in {{ $value | humanizeDuration }}"

      - alert: TidewaterQueueBehind
        expr: max by (queue) (tidewater_oldest_job_age_seconds) > 300
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Jobs in {{ $labels.queue }} have waited {{ $value | humanizeDuration }}"

      - alert: TidewaterNoWorkers
        expr: max by (queue) (tidewater_types_waiting{cause="no_workers"}) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "No worker handles {{ $value }} types in {{ $labels.queue }}"

      - alert: TidewaterRefusingEnqueues
        expr: max(max_over_time(tidewater_refusing[2m])) > 0
        labels: {severity: critical}
        annotations:
          summary: "Enqueues are refused for quota; `tidewater status` says what holds the disk"

      - alert: TidewaterClockWrong
        expr: tidewater_clock_error_seconds != 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.instance }} is off by {{ $value | humanizeDuration }}"

      - alert: TidewaterDiskFilling
        expr: >
          predict_linear(tidewater_disk_room_bytes[15m], 3600) < 0
          or tidewater_disk_room_bytes < 0.1 * tidewater_disk_quota_bytes
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is near its disk quota, or will reach it within an hour"

      - alert: TidewaterDeadLettersGrowing
        expr: sum by (queue) (tidewater_jobs_dead) - sum by (queue) (tidewater_jobs_dead offset 15m) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.queue }} gained {{ $value }} dead letters in 15 minutes"

      - alert: TidewaterAttemptsFailing
        expr: >
          sum by (queue) (rate(tidewater_attempts_failed_total[5m]))
          > 0.2 * sum by (queue) (rate(tidewater_jobs_completed_total[5m]))
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "More than one attempt in six fails in {{ $labels.queue }}"
