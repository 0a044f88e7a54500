#!/bin/bash
# bench.sh PEER [-Dname=value]... STEP...: starts a fresh cluster, runs the steps, stops it and wipes its data.
. "$(dirname "$0")/common.sh"

peer=$1 options=() steps=()
for arg in "${@:2}"; do [[ $arg = -D* ]] && options+=("$arg") || steps+=("$arg"); done
cluster=$ROOT/bin/${peer%%-*}.sh
trap '"$cluster" stop' EXIT
echo "== $* ${KAFKA_EXTRA:-}${TIDEWATER_EXTRA:-}"
# Tidewater and RabbitMQ's client need different versions of Netty.
[ "$peer" = tidewater ] && jars=$(tidewater_jars) || jars="$ROOT/target/lib/*"
"$cluster" start
"$JAVA" -Xms8g -Xmx8g -XX:+UseZGC -XX:+AlwaysPreTouch -Ddata="$DATA" \
  --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow -Dorg.slf4j.simpleLogger.defaultLogLevel=error "${options[@]}" \
  -cp "$ROOT/target/classes:$jars" peers.Driver "$peer" "${steps[@]}"
