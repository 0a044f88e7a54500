package io.tidewater.client.core;

import io.tidewater.client.core.EveryShard.Answer;
import io.tidewater.protocol.CutMark;
import io.tidewater.protocol.Hashes;
import io.tidewater.protocol.LastStart;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardReply.HeldForBackup;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.protocol.message.ShardRequest.HoldForBackup;
import io.tidewater.protocol.message.ShardRequest.HoldForBackup.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What backups and restores ask of shards, besides their records. */
public final class BackupCalls {
  private static final int CUTS_MAX = 10;

  /** A shard that misses the end of a hold lets it lapse, so that is not worth a long wait. */
  private static final long END_PATIENCE_MILLIS = 2_000;

  /** After a void cut, the shards that waited for it get time to catch up. */
  private static final long REST_MILLIS = 1_000;

  private final Cluster cluster;
  private final ShardCalls shards;
  private final Supplier<CompletableFuture<Topology>> topology;

  BackupCalls(Cluster cluster, ShardCalls shards, Supplier<CompletableFuture<Topology>> topology) {
    this.cluster = cluster;
    this.shards = shards;
    this.topology = topology;
  }

  /**
   * Makes a cut, and a hold that must be {@linkplain #renew renewed} and {@linkplain #end ended}.
   */
  public CompletableFuture<Cut> cut() {
    return cut(0);
  }

  private CompletableFuture<Cut> cut(int voided) {
    if (voided == CUTS_MAX) {
      String reason =
          "the shards could not all be stopped at one moment, in "
              + CUTS_MAX
              + " tries; each must answer this program within a second";
      return CompletableFuture.failedFuture(new Failure(Failure.UNAVAILABLE, reason, false));
    }
    long name = cluster.random.nextLong();
    // Shards wait for one another from their marks, so all must first be known to answer.
    return ranges()
        .thenCompose(ranges -> ask(ranges, name, Step.RENEW))
        .thenCompose(ready -> mark(rangesOf(ready), name))
        .thenCompose(marked ->
            marked.isEmpty()
                ? end(name)
                    .thenCompose(ended -> after(REST_MILLIS))
                    .thenCompose(x -> cut(voided + 1))
                : CompletableFuture.completedFuture(new Cut(name, marked, voided)));
  }

  /** Empty if the cut is void. */
  private CompletableFuture<List<Cut.Shard>> mark(List<Hashes> ranges, long name) {
    return ask(ranges, name, Step.MARK)
        .thenCompose(marked ->
            ask(rangesOf(marked), name, Step.RESUME)
                .thenApply(resumed -> ifAllWaited(marked, resumed)))
        .exceptionallyCompose(
            thrown -> end(name).thenCompose(ended -> CompletableFuture.failedFuture(thrown)));
  }

  private static List<Cut.Shard> ifAllWaited(
      List<Answer<HeldForBackup>> marked, List<Answer<HeldForBackup>> resumed) {
    List<Cut.Shard> whole = new ArrayList<>();
    for (Answer<HeldForBackup> answer : resumed) {
      CutMark mark = answer.reply().mark();
      if (mark != null) {
        whole.add(new Cut.Shard(answer.hashes(), mark));
      }
    }
    return whole.stream().map(Cut.Shard::hashes).toList().equals(rangesOf(marked))
        ? whole
        : List.of();
  }

  /**
   * Makes a cut's hold last, and lets go of the jobs that have been read. False if it has lapsed.
   *
   * @param cursor that of the export of its jobs; null once all are read
   */
  public CompletableFuture<Boolean> renew(long name, @Nullable String cursor) {
    SweepCursor left = cursor == null ? null : Objects.requireNonNull(SweepCursor.parse(cursor));
    return ranges()
        .thenCompose(ranges -> ask(ranges, name, Step.RENEW, hash -> readFrom(hash, left)))
        .thenApply(answers -> answers.stream().allMatch(answer -> answer.reply().isHeld()));
  }

  private static HoldForBackup.Read readFrom(long hash, @Nullable SweepCursor left) {
    SweepCursor.Position at = null;
    for (SweepCursor.Position next :
        left == null ? List.<SweepCursor.Position>of() : left.positions()) {
      if (next.hash() > hash) {
        return readThrough(next.hash() - 1, at);
      }
      at = next;
    }
    return readThrough(Long.MAX_VALUE, at);
  }

  private static HoldForBackup.Read readThrough(long lastHash, SweepCursor.@Nullable Position at) {
    boolean isDone = at == null || at.mark() == SweepCursor.Mark.DONE;
    return new HoldForBackup.Read(lastHash, at == null || isDone ? null : at.cursor());
  }

  /** It does not fail. */
  public CompletableFuture<Boolean> end(long name) {
    return ranges()
        .thenCompose(ranges -> ask(ranges, name, Step.END))
        .handle((answers, thrown) -> true)
        .applyToEither(after(END_PATIENCE_MILLIS), over -> over);
  }

  private CompletableFuture<Boolean> after(long millis) {
    var passed = new CompletableFuture<Boolean>();
    cluster.scheduler.alarm(() -> cluster.scheduler.complete(passed, true)).ringWithin(millis);
    return passed;
  }

  private CompletableFuture<List<Answer<HeldForBackup>>> ask(
      List<Hashes> ranges, long name, Step step) {
    return ask(ranges, name, step, hash -> null);
  }

  private CompletableFuture<List<Answer<HeldForBackup>>> ask(
      List<Hashes> ranges, long name, Step step, LongFunction<HoldForBackup.@Nullable Read> read) {
    return new EveryShard<>(
            shards,
            HeldForBackup.class,
            HeldForBackup::lastHash,
            (request, shard, hash) ->
                new HoldForBackup(request, shard, hash, name, step, read.apply(hash)))
        .ask(ranges);
  }

  private CompletableFuture<List<Hashes>> ranges() {
    return topology.get().thenApply(EveryShard::rangesOf);
  }

  private static List<Hashes> rangesOf(List<Answer<HeldForBackup>> answers) {
    return answers.stream().map(Answer::hashes).toList();
  }

  /** The ticks of these hashes, whether they have made their jobs or not. */
  public CompletableFuture<ShardReply.TickPage> listTicks(
      Hashes hashes, Map<String, Long> afterMillis, long throughMillis) {
    return shards.ask(
        ShardReply.TickPage.class,
        hashes.first(),
        Caller.PATIENT,
        (request, shard) ->
            new ShardRequest.ListTicks(
                request, shard, hashes.first(), hashes.last(), afterMillis, throughMillis, true));
  }

  /** See {@link ShardRequest.ListLastStarts}. */
  public CompletableFuture<ShardReply.LastStarts> listLastStarts(
      long firstHash, @Nullable LastStart after) {
    return shards.ask(
        ShardReply.LastStarts.class,
        firstHash,
        Caller.PATIENT,
        (request, shard) -> new ShardRequest.ListLastStarts(request, shard, firstHash, after));
  }

  /** Sends every shard a {@link ShardRequest.Inherit}. */
  public CompletableFuture<Boolean> inherit(long orderSequenceBelow, List<LastStart> starts) {
    var everyShard =
        new EveryShard<>(
            shards,
            ShardReply.Inherited.class,
            ShardReply.Inherited::lastHash,
            (request, shard, hash) ->
                new ShardRequest.Inherit(request, shard, hash, orderSequenceBelow, starts));
    return ranges().thenCompose(everyShard::ask).thenApply(answers -> true);
  }
}
