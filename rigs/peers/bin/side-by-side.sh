#!/bin/bash
# Kafka, the bare floor and Tidewater in one sitting, in under six minutes. Needs 35 GB of disk and a quiet machine.
. "$(dirname "$0")/common.sh"

log=$ROOT/target/side-by-side.txt
# figure HEADING STEP KEY: the value that a step printed under the given heading.
figure() { awk -v h="== $1" -v s="$2" '/^==/ { on = index($0, h) == 1 } on && index($0, s) == 1' "$log" | sed -n "s|.* $3=\([0-9]*\).*|\1|p"; }

"$ROOT/bin/build.sh"
{
  "$ROOT/bin/bench.sh" kafka-share -Dtypes=12 -Dlanes=12 -Dlinger=5 -Dbatch=4000000 -Dwindow=32000 -Dretain=200000000 warm max
  "$ROOT/bin/bench.sh" kafka-share -Dtypes=6 -Dlanes=6 warm 45000
  "$ROOT/bin/floor.sh"
} | tee "$log"
kafka=$(figure kafka-share max done/s)
"$ROOT/bin/bench.sh" tidewater -Dtypes=4000 -Dwindow=32000 -Ddrain=10 warm warm 45000 max 70% $((2 * kafka)) | tee -a "$log"

best=$(awk '/^==/ { on = $2 == "tidewater" } on && / MET / { sub("rate=", "", $2); print $2 }' "$log" | sort -n | tail -1)
awk -v kafka="$kafka" -v floor="$(figure floor max done/s)" -v max="$(figure tidewater max done/s)" -v best="${best:-0}" \
  -v cpu="$(figure tidewater 'open rate=45000 ' cpu_us)" -v theirs="$(figure kafka-share 'open rate=45000 ' cpu_us)" 'BEGIN {
  printf "\nTidewater flat out: %d jobs/s, %.2f times Kafka flat out, %.0f%% of the floor\n", max, max / kafka, 100 * max / floor
  printf "Tidewater in limits: %d jobs/s, %.2f times Kafka flat out, %.0f%% of the floor\n", best, best / kafka, 100 * best / floor
  printf "CPU a job at 45,000/s: Tidewater %d us, Kafka %d us, a ratio of %.2f\n", cpu, theirs, cpu / theirs }' | tee -a "$log"
