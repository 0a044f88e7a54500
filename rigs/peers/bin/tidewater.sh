#!/bin/bash
# Three nodes with every role and default durability. TIDEWATER_EXTRA adds options of `tidewater dev`.
. "$(dirname "$0")/common.sh"

start() {
  read -ra extra <<<"${TIDEWATER_EXTRA:-}"
  launch dev "$ROOT/../../tidewater" dev --nodes 3 --dir "$DATA/cluster" --port 19390 --disk-quota 10GB "${extra[@]}"
  mv "$DATA/pids" "$DATA/launcher"
  await test -f "$DATA/cluster/cluster.json" || {
    tail "$DATA/dev.log" "$DATA"/cluster/*.log >&2
    exit 1
  }
  sed -n 's/.*"pid" *: *\([0-9]*\).*/\1/p' "$DATA/cluster/cluster.json" >"$DATA/pids"
}

main "$@"
