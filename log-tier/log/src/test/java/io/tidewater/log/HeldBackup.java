package io.tidewater.log;

import static java.util.Objects.requireNonNull;

import io.tidewater.protocol.CutMark;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.message.Reply;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardReply.HeldForBackup;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.protocol.message.ShardRequest.HoldForBackup;
import io.tidewater.protocol.message.ShardRequest.HoldForBackup.Step;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Plays a backup's program against a cluster that has one shard at the cut. */
record HeldBackup(LogCluster cluster, long cut, CutMark mark) {
  static HeldBackup of(LogCluster cluster, long cut) {
    send(cluster, 0, cut, Step.MARK, null);
    return new HeldBackup(
        cluster, cut, requireNonNull(send(cluster, 0, cut, Step.RESUME, null).mark()));
  }

  static HeldForBackup send(
      LogCluster cluster, long hash, long cut, Step step, HoldForBackup.@Nullable Read read) {
    return (HeldForBackup)
        cluster.ask(idAt(hash), shard -> new HoldForBackup(1, shard, hash, cut, step, read));
  }

  /** An ID in the same half of the hashes, by which the cluster finds the shard. */
  private static String idAt(long hash) {
    return IntStream.iterate(0, i -> i + 1)
        .mapToObj(Integer::toString)
        .filter(id -> (JobKey.hashOf(id) < LogCluster.MIDDLE) == (hash < LogCluster.MIDDLE))
        .findFirst()
        .orElseThrow();
  }

  Reply step(Operation operation, long hash, byte[] cursor, int limit) {
    return cluster.ask(
        idAt(hash),
        shard ->
            new ShardRequest.Sweep(
                2, shard, operation, ShardUser.ALL, false, limit, cursor, lastHashFrom(hash)));
  }

  private long lastHashFrom(long hash) {
    return cluster.lastHashOfShardWith(hash);
  }

  /** In the order of their numbers, from however many shards there are by now. */
  List<JobView> jobsFrom(byte[] start) {
    return read(Operation.EXPORT, start).stream()
        .sorted(Comparator.comparingLong(view -> view.key().sequence()))
        .toList();
  }

  List<JobView> jobs() {
    return jobsFrom(mark.jobs());
  }

  List<JobView> finished() {
    return read(Operation.EXPORT_FINISHED, mark.finished());
  }

  private List<JobView> read(Operation operation, byte[] start) {
    List<JobView> views = new ArrayList<>();
    for (long last = -1; last < Long.MAX_VALUE; last = lastHashFrom(last + 1)) {
      for (byte[] cursor = start; cursor.length > 0; ) {
        var page = (ShardReply.Page) step(operation, last + 1, cursor, 1_000);
        views.addAll(page.jobs());
        cursor = page.cursor();
      }
    }
    return views;
  }

  /** Says that the first shard has been read up to the cursor. */
  boolean renew(long lastHash, byte[] cursor) {
    return send(cluster, 0, cut, Step.RENEW, new HoldForBackup.Read(lastHash, cursor)).isHeld();
  }

  void end() {
    for (long last = -1; last < Long.MAX_VALUE; last = lastHashFrom(last + 1)) {
      send(cluster, last + 1, cut, Step.END, null);
    }
  }
}
