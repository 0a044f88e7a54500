# promtool test rules deploy/alerts-test.yml
# Each check lists every alert that fires at that time.
rule_files: [alerts.yml]
tests:
  - name: a healthy cluster
    interval: 1m
    input_series:
      - {series: 'up{job="tidewater",instance="a"}', values: 1x30}
      - {series: 'tidewater_cluster_nodes{instance="a"}', values: 1x30}
      - {series: 'tidewater_ready{instance="a"}', values: 1x30}
      - {series: 'tidewater_replicas_leaderless{instance="a"}', values: 0+0x30}
      - {series: 'tidewater_certificate_expiry_timestamp_seconds{instance="a"}', values: 9000000x30}
      - {series: 'tidewater_oldest_job_age_seconds{queue="q"}', values: 2x30}
      - {series: 'tidewater_types_waiting{queue="q",cause="paused"}', values: 1x30}
      - {series: 'tidewater_refusing{instance="a"}', values: 0+0x30}
      - {series: 'tidewater_clock_error_seconds{instance="a"}', values: 0+0x30}
      - {series: 'tidewater_clock_gap_seconds{instance="a"}', values: 0+0x30}
      - {series: 'tidewater_disk_room_bytes{instance="a"}', values: 900-1x30}
      - {series: 'tidewater_disk_quota_bytes{instance="a"}', values: 1000x30}
      - {series: 'tidewater_jobs_dead{queue="q"}', values: 7x30}
      - {series: 'tidewater_attempts_failed_total{queue="q"}', values: 0+10x30}
      - {series: 'tidewater_jobs_completed_total{queue="q"}', values: 0+100x30}
    promql_expr_test:
      - expr: &firing count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples: []

  - name: payloads are owed for 20 minutes, and then paid
    interval: 1m
    input_series:
      - {series: 'up{job="tidewater",instance="a"}', values: 1x30}
      - {series: 'tidewater_copies_owed_age_seconds{instance="a"}', values: 0+60x20 0x9}
    promql_expr_test:
      - {expr: *firing, eval_time: 10m, exp_samples: []}
      - expr: *firing
        eval_time: 18m
        exp_samples:
          - {labels: '{alertname="TidewaterCopiesOwed",severity="warning"}', value: 1}
      - {expr: *firing, eval_time: 25m, exp_samples: []}

  - name: a standby loses its primary for ten minutes
    interval: 1m
    input_series:
      - {series: 'up{job="tidewater",instance="a"}', values: 1x20}
      - {series: 'tidewater_mirror_lag_seconds{instance="a"}', values: 1x4 60+60x9 1x5}
    promql_expr_test:
      - {expr: *firing, eval_time: 4m, exp_samples: []}
      - expr: *firing
        eval_time: 9m
        exp_samples:
          - {labels: '{alertname="TidewaterMirrorBehind",severity="warning"}', value: 1}
      - {expr: *firing, eval_time: 18m, exp_samples: []}

  - name: one node is down
    interval: 1m
    input_series:
      - {series: 'up{job="tidewater",instance="a"}', values: 1 0x10}
      - {series: 'up{job="tidewater",instance="b"}', values: 1x11}
      - {series: 'tidewater_ready{instance="b"}', values: 1x11}
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples: []
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="TidewaterNodeDown",severity="warning"}', value: 1}

  - name: every node is down
    interval: 1m
    input_series:
      - {series: 'up{job="tidewater",instance="a"}', values: 1 0x10}
      - {series: 'up{job="tidewater",instance="b"}', values: 1 0x10}
    promql_expr_test:
      - expr: *firing
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="TidewaterNodeDown",severity="warning"}', value: 2}
          - {labels: '{alertname="TidewaterClusterDown",severity="critical"}', value: 1}

  - name: a primary loses a node and a shard, goes down and leaves discovery, while its standby is well
    interval: 1m
    input_series:
      - {series: 'up{job="tidewater",cluster="primary",instance="a"}', values: 1x9 0x9 stale}
      - {series: 'tidewater_ready{cluster="primary",instance="a"}', values: 1x9 stale}
      - {series: 'tidewater_cluster_nodes{cluster="primary",instance="a"}', values: 2x9 stale}
      - {series: 'tidewater_cluster_shards{cluster="primary",instance="a"}', values: 1x9 stale}
      - {series: 'tidewater_replicas_leading{cluster="primary",instance="a"}', values: 1x9 stale}
      - {series: 'up{job="tidewater",cluster="standby",instance="b"}', values: 1x30}
      - {series: 'tidewater_ready{cluster="standby",instance="b"}', values: 1x30}
      - {series: 'tidewater_cluster_shards{cluster="standby",instance="b"}', values: 1x30}
      - {series: 'tidewater_replicas_leading{cluster="standby",instance="b"}', values: 2x30}
    promql_expr_test:
      - expr: *firing
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="TidewaterNodeMissing",severity="critical"}', value: 1}
          - {labels: '{alertname="TidewaterShardMissing",severity="critical"}', value: 1}
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="TidewaterNodeDown",severity="warning"}', value: 1}
          - {labels: '{alertname="TidewaterClusterDown",severity="critical"}', value: 1}
      - expr: *firing
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="TidewaterClusterDown",severity="critical"}', value: 1}

  - name: every node is up, and none is ready
    interval: 1m
    input_series:
      - {series: 'up{job="tidewater",instance="a"}', values: 1x10}
      - {series: 'tidewater_ready{instance="a"}', values: 1 0x10}
    promql_expr_test:
      - expr: *firing
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="TidewaterNodeDown",severity="warning"}', value: 1}
          - {labels: '{alertname="TidewaterClusterDown",severity="critical"}', value: 1}

  - name: every node leaves discovery
    interval: 1m
    input_series:
      - {series: 'up{job="tidewater",instance="a"}', values: 1 1 stale}
    promql_expr_test:
      - expr: *firing
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="TidewaterClusterDown",severity="critical"}', value: 1}

  - name: one node leaves discovery for two days
    interval: 1m
    input_series:
      - {series: 'up{job="tidewater",instance="a"}', values: 1x3000}
      - {series: 'tidewater_cluster_nodes{instance="a"}', values: 2x3000}
      - {series: 'up{job="tidewater",instance="b"}', values: 1 1 stale}
    promql_expr_test:
      - expr: *firing
        eval_time: 4m
        exp_samples: []
      - expr: *firing
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="TidewaterNodeMissing",severity="critical"}', value: 1}
      - expr: *firing
        eval_time: 2880m
        exp_samples:
          - {labels: '{alertname="TidewaterNodeMissing",severity="critical"}', value: 1}

  - name: a node leaves discovery while none gives the count
    interval: 1m
    input_series:
      - {series: 'up{job="tidewater",instance="a"}', values: 1x40}
      - {series: 'up{job="tidewater",instance="b"}', values: 1 1 stale}
    promql_expr_test:
      - expr: *firing
        eval_time: 35m
        exp_samples:
          - {labels: '{alertname="TidewaterNodeMissing",severity="critical"}', value: 1}

  - name: a node is removed
    interval: 1m
    input_series:
      - {series: 'up{job="tidewater",instance="a"}', values: 1x30}
      - {series: 'tidewater_cluster_nodes{instance="a"}', values: 2 1x29}
      - {series: 'up{job="tidewater",instance="b"}', values: 1 1 stale}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples: []
      - expr: *firing
        eval_time: 30m
        exp_samples: []

  - name: a pod returns at another address
    interval: 1m
    input_series:
      - {series: 'up{job="tidewater",instance="a"}', values: 1x30}
      - {series: 'tidewater_cluster_nodes{instance="a"}', values: 2x30}
      - {series: 'up{job="tidewater",instance="b"}', values: 1 1 stale}
      - {series: 'up{job="tidewater",instance="c"}', values: _x4 1x26}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples: []

  - name: a shard has no leader
    interval: 1m
    input_series:
      - {series: 'up{job="tidewater",instance="a"}', values: 1x5}
      - {series: 'tidewater_replicas_leaderless{instance="a"}', values: 0 2x4}
    promql_expr_test:
      - expr: *firing
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="TidewaterShardWithoutLeader",severity="critical"}', value: 1}

  - name: a shard's only copy is down
    interval: 1m
    input_series:
      - {series: 'up{job="tidewater",instance="a"}', values: 1x5}
      - {series: 'up{job="tidewater",instance="b"}', values: 1 1 0x3}
      - {series: 'tidewater_cluster_shards{instance="a"}', values: 2x5}
      - {series: 'tidewater_replicas_leaderless{instance="a"}', values: 0+0x5}
      - {series: 'tidewater_replicas_leading{instance="a"}', values: 2x5}
      - {series: 'tidewater_replicas_leading{instance="b"}', values: 1 1 stale}
    promql_expr_test:
      - expr: *firing
        eval_time: 1m
        exp_samples: []
      - expr: *firing
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="TidewaterShardMissing",severity="critical"}', value: 1}

  - name: a certificate has ten days left
    interval: 1m
    input_series:
      - {series: 'up{job="tidewater",instance="a"}', values: 1x12}
      - {series: 'tidewater_certificate_expiry_timestamp_seconds{instance="a"}', values: 864000x12}
    promql_expr_test:
      - expr: *firing
        eval_time: 12m
        exp_samples:
          - {labels: '{alertname="TidewaterCertificateExpiring",severity="warning"}', value: 1}

  - name: a queue has no workers
    interval: 1m
    input_series:
      - {series: 'up{job="tidewater",instance="a"}', values: 1x20}
      - {series: 'tidewater_types_waiting{queue="q",cause="no_workers"}', values: 1x20}
      - {series: 'tidewater_oldest_job_age_seconds{queue="q"}', values: 0+60x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 9m
        exp_samples: []
      - expr: *firing
        eval_time: 12m
        exp_samples:
          - {labels: '{alertname="TidewaterNoWorkers",severity="warning"}', value: 1}
          - {labels: '{alertname="TidewaterQueueBehind",severity="warning"}', value: 1}

  - name: one scrape shows a refusal
    interval: 1m
    input_series:
      - {series: 'up{job="tidewater",instance="a"}', values: 1x10}
      - {series: 'tidewater_refusing{instance="a"}', values: 0 1 0x8}
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="TidewaterRefusingEnqueues",severity="critical"}', value: 1}
      - expr: *firing
        eval_time: 5m
        exp_samples: []

  - name: a clock is behind
    interval: 1m
    input_series:
      - {series: 'up{job="tidewater",instance="a"}', values: 1x10}
      - {series: 'tidewater_clock_error_seconds{instance="a"}', values: -3+0x10}
    promql_expr_test:
      - expr: *firing
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="TidewaterClockWrong",severity="warning"}', value: 1}

  - name: every clock has been stepped
    interval: 1m
    input_series:
      - {series: 'up{job="tidewater",instance="a"}', values: 1x10}
      - {series: 'tidewater_clock_gap_seconds{instance="a"}', values: -20+0x10}
      - {series: 'tidewater_clock_gap_seconds{instance="b"}', values: -20+0x10}
    promql_expr_test:
      - expr: *firing
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="TidewaterClockGap",severity="warning"}', value: 1}

  - name: a disk will be full within the hour
    interval: 1m
    input_series:
      - {series: 'up{job="tidewater",instance="a"}', values: 1x20}
      - {series: 'tidewater_disk_room_bytes{instance="a"}', values: 900-20x20}
      - {series: 'tidewater_disk_quota_bytes{instance="a"}', values: 1000x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="TidewaterDiskFilling",severity="critical"}', value: 1}

  - name: a disk stays nearly full
    interval: 1m
    input_series:
      - {series: 'up{job="tidewater",instance="a"}', values: 1x20}
      - {series: 'tidewater_disk_room_bytes{instance="a"}', values: 50x20}
      - {series: 'tidewater_disk_quota_bytes{instance="a"}', values: 1000x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="TidewaterDiskFilling",severity="critical"}', value: 1}

  - name: a queue that had no series gains dead letters
    interval: 1m
    input_series:
      - {series: 'up{job="tidewater",instance="a"}', values: 1x60}
      - {series: 'tidewater_jobs_dead{queue="q"}', values: _x30 30x30}
    promql_expr_test:
      - expr: *firing
        eval_time: 40m
        exp_samples:
          - {labels: '{alertname="TidewaterDeadLettersGrowing",severity="warning"}', value: 1}
      - {expr: *firing, eval_time: 50m, exp_samples: []}

  - name: old dead letters are first scraped, and later get a label
    interval: 1m
    input_series:
      - {series: 'up{job="tidewater",instance="a"}', values: 1x60}
      - {series: 'tidewater_jobs_dead{queue="*"}', values: 30x29 0x30}
      - {series: 'tidewater_jobs_dead{queue="q"}', values: _x30 30x30}
    promql_expr_test:
      - {expr: *firing, eval_time: 10m, exp_samples: []}
      - {expr: *firing, eval_time: 40m, exp_samples: []}

  - name: every attempt fails, and jobs die
    interval: 1m
    input_series:
      - {series: 'up{job="tidewater",instance="a"}', values: 1x30}
      - {series: 'tidewater_attempts_failed_total{queue="q"}', values: 0+60x30}
      - {series: 'tidewater_jobs_completed_total{queue="q"}', values: 0+0x30}
      - {series: 'tidewater_jobs_dead{queue="q"}', values: 0+1x30}
    promql_expr_test:
      - expr: *firing
        eval_time: 25m
        exp_samples:
          - {labels: '{alertname="TidewaterAttemptsFailing",severity="warning"}', value: 1}
          - {labels: '{alertname="TidewaterDeadLettersGrowing",severity="warning"}', value: 1}

  - name: a log's collector stalls
    interval: 1m
    input_series:
      - {series: 'up{job="tidewater",instance="a"}', values: 1x30}
      - {series: 'tidewater_log_lines_dropped_total{kind="audit"}', values: 0x10 7x20}
    promql_expr_test:
      - {expr: *firing, eval_time: 5m, exp_samples: []}
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="TidewaterLogNotRead",severity="warning"}', value: 1}

  - name: an outbox falls behind, and then loses its database
    interval: 1m
    input_series:
      - {series: 'up{job="tidewater",instance="a"}', values: 1x30}
      - {series: 'up{job="tidewater-outbox",instance="r"}', values: 1x30}
      - {series: 'up{job="tidewater-outbox",instance="s"}', values: 1x30}
      - {series: 'tidewater_outbox_active{job="tidewater-outbox",instance="r"}', values: 1x20 0x9}
      - {series: 'tidewater_outbox_active{job="tidewater-outbox",instance="s"}', values: 0x30}
      - {series: 'tidewater_outbox_database_up{job="tidewater-outbox",instance="r"}', values: 1x20 0x9}
      - {series: 'tidewater_outbox_lag_seconds{job="tidewater-outbox",instance="r"}', values: 0x10 90x9 stale}
      - {series: 'tidewater_outbox_invalid_rows{job="tidewater-outbox",instance="r"}', values: 0x10 3x9 stale}
    promql_expr_test:
      - {expr: *firing, eval_time: 9m, exp_samples: []}
      - expr: *firing
        eval_time: 19m
        exp_samples:
          - {labels: '{alertname="TidewaterOutboxLagging",severity="critical"}', value: 1}
          - {labels: '{alertname="TidewaterOutboxInvalidRows",severity="warning"}', value: 1}
      - expr: *firing
        eval_time: 27m
        exp_samples:
          - {labels: '{alertname="TidewaterOutboxNotRelayed",severity="critical"}', value: 1}
          - {labels: '{alertname="TidewaterOutboxDatabaseDown",severity="warning"}', value: 1}
