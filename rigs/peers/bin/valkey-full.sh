#!/bin/bash
# Shows which dequeue commands still work once a Valkey server is at maxmemory (noeviction).
. "$(dirname "$0")/common.sh"

trap stop EXIT
stop
mkdir -p "$DATA"
launch full "$OPT/bin/valkey-server" --bind 127.0.0.1 --port 16499 --dir "$DATA" --save '' --maxmemory 256mb
cli() { "$OPT/bin/valkey-cli" -h 127.0.0.1 -p 16499 "$@"; }
try() { echo "$* -> $(cli "$@" | sed -n 1,2p | cut -c1-70 | tr '\n' ' ')"; }
used() { cli info memory | grep -E '^(used_memory|maxmemory):' | tr -d '\r' | xargs; }
await cli ping

job=$(head -c 3750 /dev/urandom | base64 -w0)
cli xgroup create stream g 0 mkstream >/dev/null
cli -r 1000 lpush list "$job" >/dev/null
cli -r 60000 xadd stream '*' p "$job" | grep -c OOM | sed 's/$/ of 60000 XADDs refused/'
used
cli -r 20000 xreadgroup group g c count 1 streams stream '>' | grep -cx stream | sed 's/$/ of 20000 XREADGROUPs served/'
used
try xadd stream '*' p x
try lmove list leased right left
try blmove list leased right left 1
try rpoplpush list leased
try zadd leases 1 job
try eval "redis.call('zadd','leases',1,'job') return redis.call('rpop','list')" 0
try eval "local j=redis.call('rpop','list') redis.call('zadd','leases',1,j) return 'leased'" 0
try rpop list
first=$(cli xrange stream - + count 1 | sed -n 1p)
try xack stream g "$first"
try xdel stream "$first"
