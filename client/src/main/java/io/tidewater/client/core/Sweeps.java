package io.tidewater.client.core;

import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobPage;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.Selection;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.protocol.wire.Codec;
import io.tidewater.protocol.wire.MalformedException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Takes a {@link Sweep} one bounded step further, across as many shards as that needs. */
final class Sweeps {
  private static final Codec<Position> POSITIONS = Codec.of(Position.class);
  private static final String PREFIX = "2.";

  /** A cursor, and then the bound that its sweep took from the cluster. */
  private static final Pattern WITH_BOUND = Pattern.compile("(.+)~(\\d{1,18})");

  private static final byte[] START = {};
  static final String START_CURSOR = print(List.of(new Position(0, START)), null);
  private static final int REQUESTS_PER_STEP_MAX = 256;
  private static final long BYTES_PER_STEP_MAX = 4 << 20;

  /**
   * From {@code hash} up to the next position's, jobs are done as far as a shard's own {@code
   * cursor}. Jobs keep their numbers in a split, so a child goes on where its parent had got to.
   */
  record Position(long hash, byte[] cursor) {}

  /** The hashes of some whole shards. */
  record Span(long firstHash, long lastHash) {
    static final Span ALL = new Span(0, Long.MAX_VALUE);
  }

  private final ArrayDeque<CallName> freeNames = new ArrayDeque<>();
  private final Cluster cluster;
  private final ShardCalls shards;
  private final Bounds bounds;

  Sweeps(Cluster cluster, ShardCalls shards, Bounds bounds) {
    this.bounds = bounds;
    this.cluster = cluster;
    this.shards = shards;
  }

  CompletableFuture<JobPage> step(Sweep sweep, int limit, @Nullable String cursor) {
    return step(sweep, limit, cursor, Span.ALL, answer -> {});
  }

  static @Nullable Long boundIn(@Nullable String cursor) {
    Matcher parts = WITH_BOUND.matcher(cursor == null ? "" : cursor);
    return parts.matches() ? Long.valueOf(parts.group(2)) : null;
  }

  /** {@code heard} gets the shards' answers, if the step takes a bound. */
  CompletableFuture<JobPage> step(
      Sweep sweep, int limit, @Nullable String cursor, Span span, Consumer<Bounds.Answer> heard) {
    Matcher parts = WITH_BOUND.matcher(cursor == null ? "" : cursor);
    return parts.matches()
        ? step(sweep, limit, parts.group(1), Long.valueOf(parts.group(2)), span, heard)
        : step(sweep, limit, cursor, null, span, heard);
  }

  private CompletableFuture<JobPage> step(
      Sweep sweep,
      int limit,
      @Nullable String cursor,
      @Nullable Long boundMillis,
      Span span,
      Consumer<Bounds.Answer> heard) {
    List<Position> left =
        cursor == null || cursor.isEmpty() ? List.of(new Position(0, START)) : parse(cursor);
    if (left == null || limit < 1) {
      String problem =
          limit < 1
              ? "limit must be at least 1, got " + limit
              : "cursor is not from an earlier page";
      return CompletableFuture.failedFuture(new Failure(Failure.INVALID, problem, false));
    }
    long first = Math.max(left.get(0).hash, span.firstHash);
    return sweep.needsBound() && boundMillis == null
        ? bounds
            .of(sweep.selection().queue(), heard)
            .thenCompose(bound -> new Step(sweep, bound, limit, span).fromHash(first, left))
        : new Step(sweep, boundMillis, limit, span).fromHash(first, left);
  }

  private CallName freeName() {
    return freeNames.isEmpty() ? new CallName(cluster.random.nextLong()) : freeNames.pop();
  }

  static String print(List<Position> left, @Nullable Long boundMillis) {
    Base64.Encoder encoder = Base64.getUrlEncoder().withoutPadding();
    return left.stream()
        .map(position -> encoder.encodeToString(POSITIONS.encode(position)))
        .collect(Collectors.joining(".", PREFIX, boundMillis == null ? "" : "~" + boundMillis));
  }

  private static @Nullable List<Position> parse(String cursor) {
    if (!cursor.startsWith(PREFIX)) {
      return null;
    }
    try {
      List<Position> left =
          Stream.of(cursor.substring(PREFIX.length()).split("\\.", -1))
              .map(part -> POSITIONS.decode(Base64.getUrlDecoder().decode(part)))
              .toList();
      return left.get(0).hash < 0 ? null : left;
    } catch (MalformedException | IllegalArgumentException e) {
      return null;
    }
  }

  private static long bytesOf(JobView view) {
    byte[] result = view.end() == null ? null : view.end().result();
    return (long) view.job().weightBytes()
        + view.job().plainBytes()
        + view.lastError().length()
        + (view.facts() == null ? 0 : view.facts().bytes())
        + (result == null ? 0 : result.length);
  }

  /** What is left from this hash on. */
  private static List<Position> skipTo(long hash, List<Position> left) {
    List<Position> rest = new ArrayList<>(left.stream().filter(next -> next.hash > hash).toList());
    rest.add(0, new Position(hash, left.get(left.size() - rest.size() - 1).cursor));
    return rest;
  }

  private final class Step {
    private final Sweep sweep;
    private final @Nullable Long boundMillis;
    private final int limit;
    private final Span span;
    private final List<JobKey> keys;
    private final List<JobView> jobs = new ArrayList<>();
    private int count;
    private int skipped;
    private long bytes;
    private int requests;

    /** Of the shard last asked, which answers only if it agrees. */
    private long lastHash;

    private int jobsPerRequestMax = Integer.MAX_VALUE;

    Step(Sweep sweep, @Nullable Long boundMillis, int limit, Span span) {
      this.span = span;
      this.sweep = boundMillis == null ? sweep : sweep.boundedAt(boundMillis);
      this.boundMillis = boundMillis;
      this.limit = limit;
      keys =
          sweep.selection().keys().stream().sorted(Comparator.comparingLong(JobKey::hash)).toList();
    }

    /** With keys, shards that have none of them are passed over. */
    CompletableFuture<JobPage> fromHash(long hash, List<Position> left) {
      return keys.isEmpty()
          ? from(skipTo(hash, left))
          : keys.stream()
              .filter(key -> key.hash() >= hash)
              .findFirst()
              .map(key -> from(skipTo(key.hash(), left)))
              .orElseGet(() -> page(null));
    }

    private CompletableFuture<JobPage> from(List<Position> left) {
      if (left.get(0).hash > span.lastHash) {
        return page(null);
      }
      CallName given = sweep.caller().name();
      int requestsMax = given != null && given.isOneRequest() ? 1 : REQUESTS_PER_STEP_MAX;
      if (count >= limit || bytes >= BYTES_PER_STEP_MAX || requests++ >= requestsMax) {
        return page(print(left, boundMillis));
      }
      Position position = left.get(0);
      CallName name = given != null ? given : freeName();
      name.startRequest();
      return shards
          .ask(
              ShardReply.Page.class,
              position.hash,
              sweep.changesJobs() ? sweep.caller() : Caller.PATIENT,
              (requestId, shard) -> request(requestId, shard, position, name))
          .whenComplete((page, failure) -> {
            if (given == null) {
              freeNames.push(name);
            }
          })
          .thenCompose(page -> after(left, page));
    }

    private ShardRequest request(long requestId, int shard, Position position, CallName name) {
      Selection all = sweep.selection();
      lastHash = Objects.requireNonNull(cluster.topology().shardOf(position.hash)).lastHash();
      List<JobKey> own =
          keys.stream()
              .filter(key -> key.hash() >= position.hash && key.hash() <= lastHash)
              .toList();
      // No keys would mean every job, which a cursor from another sweep must not bring about.
      Selection part =
          new Selection(
              all.queue(),
              all.type(),
              all.fromMillis(),
              all.toMillis(),
              own.isEmpty() ? keys : own,
              all.salvagedFromMillis(),
              all.tenant(),
              all.batch());
      return new ShardRequest.Sweep(
          requestId,
          shard,
          sweep.operation(),
          part,
          sweep.dryRun(),
          Math.min(limit - count, jobsPerRequestMax),
          position.cursor,
          lastHash,
          sweep.changesJobs() ? name.nextTry() : null);
    }

    private CompletableFuture<JobPage> after(List<Position> left, ShardReply.Page page) {
      long pageBytes = page.jobs().stream().mapToLong(Sweeps::bytesOf).sum();
      if (sweep.operation().lists() && pageBytes > 4 * BYTES_PER_STEP_MAX) {
        // A shard bounds a page by its stored size, and compressed jobs may expand far past that.
        jobsPerRequestMax = (int) Math.max(1, page.jobs().size() * BYTES_PER_STEP_MAX / pageBytes);
        return from(left);
      }
      count += page.count();
      skipped += Objects.requireNonNullElse(page.skipped(), 0);
      jobs.addAll(page.jobs());
      bytes += pageBytes;
      if (page.cursor().length > 0) {
        List<Position> rest = new ArrayList<>();
        rest.add(new Position(left.get(0).hash, page.cursor()));
        if (lastHash != Long.MAX_VALUE) {
          rest.addAll(skipTo(lastHash + 1, left));
        }
        return from(rest);
      }
      return lastHash == Long.MAX_VALUE ? page(null) : fromHash(lastHash + 1, left);
    }

    private CompletableFuture<JobPage> page(@Nullable String cursor) {
      return CompletableFuture.completedFuture(new JobPage(count, jobs, cursor, skipped));
    }
  }
}
