# Sourced by the peer scripts, which define start() and end with: main "$@"
set -euo pipefail
ROOT=$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd -P)
OPT=$ROOT/target/opt
DATA=${PEERS_DIR:-$ROOT/target}/peer-data
JAVA=${JAVA_HOME:?set JAVA_HOME to a JDK 25}/bin/java

# launch NAME COMMAND...: runs a server in the background and records its process ID.
launch() {
  "${@:2}" </dev/null >"$DATA/$1.log" 2>&1 &
  echo $! >>"$DATA/pids"
}

# await COMMAND...: retries for up to a minute.
await() {
  for _ in $(seq 300); do "$@" >/dev/null 2>&1 && return; sleep 0.2; done
  echo "timed out: $*" >&2
  return 1
}

tidewater_jars() { sed "s|^|$ROOT/../../build/lib/|" "$ROOT/../../build/lib/classpath" | paste -sd:; }

# The main thread is a zombie while others still hold the process's ports.
gone() { ! grep -qs '^State:.[^Z]' "/proc/$1"/task/*/status; }

stop() {
  for pid in $(cat "$DATA/launcher" "$DATA/pids" 2>/dev/null); do
    kill -9 "$pid" 2>/dev/null || true
    await gone "$pid"
  done
  rm -rf "$DATA"
}

main() {
  case ${1:-} in
    start) stop; mkdir -p "$DATA"; start ;;
    stop) stop ;;
    *) echo "usage: $0 start|stop" >&2; exit 2 ;;
  esac
}
