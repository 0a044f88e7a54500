#!/bin/bash
# floor.sh [SECONDS]: bare three-way replication with fsync and no queue logic, at 45,000 records/s and then flat out.
. "$(dirname "$0")/common.sh"

trap stop EXIT
stop
mkdir -p "$DATA"
for n in 0 1 2; do dd if=/dev/zero of="$DATA/log$n" bs=4M count=256 oflag=direct conv=fsync status=none & done
wait
floor=("$JAVA" -Xms256m -Xmx256m -XX:+AlwaysPreTouch -Ddata="$DATA" -Dsecs="${1:-30}" -cp "$ROOT/target/classes" peers.Floor)
echo "== floor"
for n in 1 2; do launch $n "${floor[@]}" $n; done
"${floor[@]}" 0
