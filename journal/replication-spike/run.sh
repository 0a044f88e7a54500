#!/bin/bash
# Throwaway measurements. Needs Linux, 32 cores, Maven, JAVA_HOME set to Java 25, 25 GB under $SPIKE_DIR.
#   run.sh build
#   run.sh ratis|jraft-rocks|jraft-segment GROUPS RECORDS_PER_ENTRY [-Dname=value ...]
#   run.sh floor-{buffered,direct}-{fresh,recycled} GROUPS RECORDS_PER_ENTRY
#   "Tuned" rows: ratis with -Dprealloc=4KB; jraft-rocks with this in the environment:
#     GLIBC_TUNABLES=glibc.malloc.hugetlb=1:glibc.malloc.trim_threshold=4294967296:glibc.malloc.mmap_threshold=33554432
#   run.sh index fill LIVE_KEYS   (repeat until it prints FULL)
#   run.sh index measure|rewrite|clean   (INDEX_FLAGS="-DcacheMb=13 -Dpartitioned=true")
set -u
cd "$(dirname "$0")"
OUT=${SPIKE_DIR:?set SPIKE_DIR to a scratch directory}; DATA=$OUT/data; JAVA=$JAVA_HOME/bin/java
if [ "$1" = build ]; then
  for p in floor ratis jraft index; do
    [ -d $OUT/lib/$p ] || mvn -q -B -P$p dependency:copy-dependencies -DoutputDirectory=$OUT/lib/$p
    "$JAVA_HOME/bin/javac" -nowarn -proc:none -cp "$OUT/lib/$p/*" -d $OUT/classes/$p src/common/*.java src/$p/*.java
  done
  mkdir -p $OUT/classes/ratis/META-INF/services
  echo NoMetrics > $OUT/classes/ratis/META-INF/services/org.apache.ratis.metrics.MetricRegistries
  exit
fi
exec 9>>"$OUT/lock"; flock 9 # one timed run at a time
if [ "$1" = index ]; then
  [ "$2" = clean ] && exec rm -rf $OUT/index
  exec timeout 43 taskset -c 8-15 "$JAVA" -Xmx1g --enable-native-access=ALL-UNNAMED ${INDEX_FLAGS:-} \
    -cp "$OUT/classes/index:$OUT/lib/index/*" Index $OUT/index "${@:2}"
fi
kind=$1 groups=$2 batch=$3; shift 3; began=$SECONDS
rm -rf $DATA; mkdir -p $DATA/n{0,1,2} $OUT/logs
flags=(-XX:+AlwaysPreTouch -XX:+UseTransparentHugePages --enable-native-access=ALL-UNNAMED
  --sun-misc-unsafe-memory-access=allow -Dgroups=$groups -Dbatch=$batch -Ddir=$DATA
  -Dport=$((21000 + RANDOM % 900 * 3)) -Ddev="$(basename "$(findmnt -no SOURCE -T $OUT)")")
case $kind in
  ratis) main=RatisNode; flags+=(-Xms5g -Xmx5g -Dorg.slf4j.simpleLogger.defaultLogLevel=warn) ;;
  jraft-*) main=JRaftNode
    flags+=(-Xms3g -Xmx3g -Dlogging.path=$OUT/logs -Djava.io.tmpdir=$DATA
      -Dbolt.channel_write_buf_low_water_mark=33554432 -Dbolt.channel_write_buf_high_water_mark=67108864)
    for m in java.lang java.util java.nio sun.nio.ch jdk.internal.misc jdk.internal.ref; do
      flags+=(--add-opens java.base/$m=ALL-UNNAMED)
    done
    [ $groups -gt 1 ] && flags+=(-DpeakMb=1000) # every group preallocates; stay under 25 GB
    [ $kind = jraft-segment ] && flags+=(-Dsegment=true) ;;
  floor-*) main=Floor; flags+=(-Xms256m -Xmx256m -Dwarm=2 -DlimitMs=17000)
    [[ $kind = *direct* ]] && flags+=(-Ddirect=true)
    [[ $kind = *recycled ]] && flags+=(-DpeakMb=1000000) # the file wraps, so only time bounds the peak
    for n in 0 1 2; do
      if [[ $kind = *fresh ]]; then fallocate -l 6G $DATA/n$n/log
      else dd if=/dev/zero of=$DATA/n$n/log bs=4M count=512 oflag=direct conv=fsync status=none; fi
    done ;;
esac
lib=${kind%%-*}
node() { # each node gets 8 cores of its own
  local n=$1; shift
  exec taskset -c $((8 + 8 * n))-$((15 + 8 * n)) "$JAVA" "${flags[@]}" "$@" -Dnode=$n \
    -cp "$OUT/classes/$lib:$OUT/lib/$lib/*" $main > $OUT/logs/n$n.log 2>&1 9>&-
}
node 1 "$@" & one=$!
node 2 "$@" & two=$!
node 0 "$@" -Dpeers=$one,$two & wait $!
kill -9 $one $two 2>/dev/null; wait 2>/dev/null
used=$(du -sm $DATA | cut -f1); rm -rf $DATA; sync -f $OUT
echo "$kind groups=$groups batch=$batch $*" $(grep -E '^(OPEN|PEAK|FAILED|TIMEOUT)' $OUT/logs/n0.log | sed -E 's/^(OPEN|PEAK) //' | cut -c1-300) \
  "disk_mb=$used held_s=$((SECONDS - began))" | tee -a $OUT/results.txt
