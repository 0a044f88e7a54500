apiVersion: keda.sh/v1alpha1
kind: ScaledObject
metadata:
  name: mail-workers
spec:
  scaleTargetRef:
    name: mail-workers
  minReplicaCount: 0
  maxReplicaCount: 20 # No more than the handlers' downstream can bear.
  triggers:
    - type: prometheus
      metadata:
        serverAddress: http://prometheus:9090
        threshold: "16" # A worker's slots.
        ignoreNullValues: "false"
        query: >
          (
            sum(
              tidewater_jobs_unfinished{queue="mail"}
              - tidewater_jobs_delayed{queue="mail"}
              - tidewater_jobs_blocked{queue="mail"}
            ) or 0 * max(tidewater_ready == 1)
          )
          unless on () (
            tidewater_jobs_unfinished{queue="*"} > tidewater_jobs_delayed + tidewater_jobs_blocked
            unless ignoring (queue) tidewater_jobs_unfinished{queue="mail"}
          )
          unless on () (tidewater_replicas_leaderless > 0 and tidewater_ready == 1)
