#!/bin/bash
# Three combined KRaft broker/controller nodes. KAFKA_EXTRA adds space-separated key=value settings.
. "$(dirname "$0")/common.sh"

start() {
  local java=("$JAVA" -cp "$ROOT/target/lib/*" -Dorg.slf4j.simpleLogger.defaultLogLevel=warn)
  for n in 1 2 3; do
    cat >"$DATA/$n.properties" <<CONF
process.roles=broker,controller
node.id=$n
controller.quorum.voters=1@127.0.0.1:19191,2@127.0.0.1:19192,3@127.0.0.1:19193
listeners=PLAINTEXT://127.0.0.1:1909$n,CONTROLLER://127.0.0.1:1919$n
advertised.listeners=PLAINTEXT://127.0.0.1:1909$n,CONTROLLER://127.0.0.1:1919$n
controller.listener.names=CONTROLLER
log.dirs=$DATA/$n
min.insync.replicas=2
auto.create.topics.enable=false
num.network.threads=6
num.io.threads=16
num.replica.fetchers=8
socket.send.buffer.bytes=-1
socket.receive.buffer.bytes=-1
replica.socket.receive.buffer.bytes=-1
replica.fetch.max.bytes=16777216
offsets.topic.num.partitions=6
group.initial.rebalance.delay.ms=0
share.coordinator.state.topic.num.partitions=6
share.coordinator.threads=2
group.share.partition.max.record.locks=10000
group.share.max.partition.max.record.locks=10000
log.segment.bytes=268435456
log.index.interval.bytes=131072
log.index.size.max.bytes=32768
log.retention.check.interval.ms=2000
log.initial.task.delay.ms=0
log.segment.delete.delay.ms=0
$(tr ' ' '\n' <<<"${KAFKA_EXTRA:-}")
CONF
    "${java[@]}" kafka.tools.StorageTool format -t dGlkZXdhdGVyLXBlZXJzMQ -c "$DATA/$n.properties" >"$DATA/format$n.log" 2>&1 &
  done
  wait
  for n in 1 2 3; do
    launch $n "${java[@]}" -Xms3g -Xmx3g -XX:+AlwaysPreTouch -XX:+UseG1GC -XX:MaxGCPauseMillis=20 -XX:ParallelGCThreads=8 kafka.Kafka "$DATA/$n.properties"
  done
  for n in 1 2 3; do await bash -c ": </dev/tcp/127.0.0.1/1909$n"; done
}

main "$@"
