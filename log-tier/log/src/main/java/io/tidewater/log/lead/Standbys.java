package io.tidewater.log.lead;

import io.tidewater.consensus.Group;
import io.tidewater.log.lead.Calls.Call;
import io.tidewater.log.mirror.Ask;
import io.tidewater.log.mirror.MirrorPage.Moment;
import io.tidewater.log.mirror.PageReader;
import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.entry.Mirrored;
import io.tidewater.log.store.entry.Note.Standby;
import io.tidewater.protocol.Clock;
import io.tidewater.protocol.Closure;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Hashes;
import io.tidewater.protocol.batch.Awaits;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.protocol.mirror.KnownStandby;
import io.tidewater.protocol.wire.MalformedException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves the standby clusters that copy this shard. No enqueue ever waits for one. */
final class Standbys {
  /**
   * A standby that is silent for so long costs the shard nothing more. The final jobs that it has
   * would be dead letters by then, unless they were given a longer timeout.
   */
  private static final long SILENCE_MILLIS_MAX = Awaits.TIMEOUT_MILLIS_DEFAULT;

  /** Far more than the cluster's time differs between two nodes. */
  private static final long SKEW_MILLIS = 5_000;

  /** One that is silent for so long may be gone, and an operator may raise the format over it. */
  private static final long HEARD_MILLIS_MAX = 60_000;

  /** After a longer outage it is walked, which costs less than all that has changed meanwhile. */
  private static final long TOUCHED_MILLIS_MAX = 20_000;

  private static final int RECORDS_PER_PAGE_MAX = 32_768;
  private static final int DELTA_BYTES_MAX = 1 << 20;

  /** Whatever is dropped beyond this is asked for again. */
  private static final int WAITING_MAX = 4_096;

  private record Waiting(long index, LongConsumer action) {}

  /** What this leader has heard from one standby. */
  private static final class Progress {
    /** That of its latest snapshot. */
    long savedIndex;

    /** Its cluster's; 0 until it has pulled. */
    int format;

    /** It will ask what has changed after this index. */
    long needsAfterIndex = Long.MAX_VALUE;

    final ArrayDeque<Waiting> waiting = new ArrayDeque<>();
  }

  private final Group group;
  private final ShardStore store;
  private final Proposals proposals;
  private final HashRange hashRange;
  private final MapInForce mapInForce;
  private final Supplier<Policies> policies;
  private final Clock clock;

  private final Map<Long, Progress> byStandby = new HashMap<>();
  private long appliedIndex;
  private long meanRecordBytes = 1_024;

  Standbys(
      Group group,
      ShardStore store,
      Proposals proposals,
      HashRange hashRange,
      MapInForce mapInForce,
      Supplier<Policies> policies,
      Clock clock) {
    this.group = group;
    this.store = store;
    this.proposals = proposals;
    this.hashRange = hashRange;
    this.mapInForce = mapInForce;
    this.policies = policies;
    this.clock = clock;
  }

  void applied(long index) {
    appliedIndex = index;
  }

  void serve(Call call, ShardRequest.Pull request) {
    if (!hashRange.serves(request.firstHash())) {
      call.redirect();
      return;
    }
    var source =
        new Mirrored.Source(
            store.shard(), group.epoch(), Objects.requireNonNull(proposals.range()).seal());
    Ask asked;
    try {
      asked = Ask.CODEC.decode(Objects.requireNonNullElse(request.extendedAsk(), request.ask()));
    } catch (MalformedException e) {
      call.reply(new Refusal.Rejected(call.id(), "invalid", "the pull is malformed"));
      return;
    }
    String objection = objectionTo(request, asked, source);
    if (objection != null) {
      call.reply(new Refusal.Rejected(call.id(), "cannot_mirror", objection));
      return;
    }
    Ask ask = bounded(PageReader.against(source, asked));
    follow(request.standby(), ask.savedIndex());
    progressOf(request.standby()).format = request.standbyFormat();
    progressOf(request.standby()).needsAfterIndex =
        ask.cursor().needsAfter(store.touched(), appliedIndex);
    keepTouched();
    boolean isLast = policies.get().closure() == Closure.REPLACED;
    if (isLast) {
      // No later leader may then serve by a map in which the cluster is open.
      mapInForce.log(policies.get().topology().map().version());
    }
    long spare = proposals.skipSequence();
    // The commit also shows that no later leader has confirmed anything before the request came.
    proposals.afterCommit(() -> read(call, request.standby(), ask, spare, isLast));
  }

  private @Nullable String objectionTo(ShardRequest.Pull request, Ask ask, Mirrored.Source own) {
    Mirrored.Source copied = ask.cursor().source();
    if (request.primary() != policies.get().topology().map().clusterId()) {
      return "another cluster now answers at the primary's address";
    }
    int format = policies.get().topology().map().formatVersion();
    if (request.standbyFormat() < format) {
      return "the primary has format %d, and the standby %d; upgrade the standby"
          .formatted(format, request.standbyFormat());
    }
    boolean hasForked =
        copied != null
            && (!Objects.equals(copied.seal(), own.seal())
                || own.epoch() != (copied.shard() == own.shard() ? copied.epoch() : 0));
    if (hasForked || ask.cursor().haveBelow() > proposals.nextSequence()) {
      return "one of the two clusters has accepted a loss on this shard, and the standby may have"
          + " jobs that the primary has lost; found a new standby";
    }
    // This comes last, as the standby splits on this word, and a child hides its parent's losses.
    return hashRange.served().equals(new Hashes(request.firstHash(), ask.lastHash()))
        ? null
        : Ask.MUST_SPLIT;
  }

  private Ask bounded(Ask ask) {
    return new Ask(
        ask.cursor(),
        ask.lastHash(),
        ask.savedIndex(),
        Math.clamp(
            ask.recordBytes(), 1, Ask.recordBytesMax(store, policies.get().topology().map())),
        Math.clamp(ask.deltaBytes(), 256, DELTA_BYTES_MAX),
        ask.savedAtMillis(),
        ask.damaged() == null
            ? null
            : Arrays.stream(ask.damaged()).limit(Ask.DAMAGED_MAX).toArray());
  }

  private void follow(long standby, long savedIndex) {
    renew(standby, proposals.notes().standby(standby).snapshotAtMillis());
    Progress progress = progressOf(standby);
    progress.savedIndex = savedIndex;
    while (!progress.waiting.isEmpty() && progress.waiting.element().index <= savedIndex) {
      Waiting next = progress.waiting.remove();
      next.action.accept(keepBeforeMillis(next.index));
    }
  }

  private void renew(long standby, long snapshotAtMillis) {
    proposals.note(new Standby(standby, clock.wallMillis() + SILENCE_MILLIS_MAX, snapshotAtMillis));
  }

  private Progress progressOf(long standby) {
    return byStandby.computeIfAbsent(standby, _ -> new Progress());
  }

  private void read(Call call, long standby, Ask ask, long spare, boolean isLast) {
    int recordsMax = Math.clamp(2L * ask.recordBytes() / meanRecordBytes, 16, RECORDS_PER_PAGE_MAX);
    var moment = new Moment(MapInForce.loggedIn(store.range()), isLast);
    Supplier<Moment> takeMoment =
        () -> {
          renew(
              standby,
              Math.max(clock.wallMillis(), proposals.notes().standby(standby).snapshotAtMillis()));
          return moment;
        };
    new PageReader(store, () -> appliedIndex, ask, spare, recordsMax, takeMoment)
        .read(
            (records, page) -> {
              measure(records);
              // A later leader must know of the snapshot.
              proposals.afterCommit(() ->
                  call.reply(new ShardReply.Pulled(call.id(), records, page, clock.wallMillis())));
            },
            call::redirect);
  }

  private void measure(List<byte[]> records) {
    if (!records.isEmpty()) {
      meanRecordBytes = records.stream().mapToLong(each -> each.length).sum() / records.size();
    }
  }

  /**
   * Gives the action the {@link #keepBeforeMillis} for what is applied now: at once, and perhaps
   * again as each standby gets that.
   */
  void untilCopied(LongConsumer action) {
    for (Standby standby : proposals.notes().standbys()) {
      if (lacks(standby, appliedIndex)) {
        ArrayDeque<Waiting> waiting = progressOf(standby.cluster()).waiting;
        waiting.add(new Waiting(appliedIndex, action));
        if (waiting.size() > WAITING_MAX) {
          waiting.remove();
        }
      }
    }
    action.accept(keepBeforeMillis(appliedIndex));
  }

  /**
   * To each standby that lacks the entry, a job that was enqueued from this time on is within the
   * lag. 0 if there is no such standby.
   */
  private long keepBeforeMillis(long index) {
    return proposals.notes().standbys().stream()
        .filter(standby -> lacks(standby, index))
        .mapToLong(standby -> standby.snapshotAtMillis() + SKEW_MILLIS)
        .max()
        .orElse(0);
  }

  /** One with no snapshot cannot be promoted, and its first will have the entry. */
  private boolean lacks(Standby standby, long index) {
    return standby.snapshotAtMillis() > 0 && progressOf(standby.cluster()).savedIndex < index;
  }

  KnownStandby knownStandby() {
    return proposals.notes().standbys().stream()
        .map(this::classify)
        .max(Comparator.naturalOrder())
        .orElse(KnownStandby.NONE);
  }

  private KnownStandby classify(Standby standby) {
    if (progressOf(standby.cluster()).format >= ClusterMap.FORMAT_MAX) {
      return KnownStandby.CURRENT;
    }
    return silenceOf(standby) > HEARD_MILLIS_MAX
        ? KnownStandby.OLDER_AND_SILENT
        : KnownStandby.OLDER;
  }

  private long silenceOf(Standby standby) {
    return clock.wallMillis() - (standby.untilMillis() - SILENCE_MILLIS_MAX);
  }

  private void keepTouched() {
    long index = Long.MAX_VALUE;
    for (Standby standby : proposals.notes().standbys()) {
      if (silenceOf(standby) <= TOUCHED_MILLIS_MAX) {
        index = Math.min(index, progressOf(standby.cluster()).needsAfterIndex);
      }
    }
    store.touched().keepAfter(index);
  }

  void stop() {
    store.touched().keepAfter(Long.MAX_VALUE);
  }

  void tick() {
    keepTouched();
    for (Standby standby : proposals.notes().standbys()) {
      if (standby.untilMillis() <= clock.wallMillis()) {
        proposals.note(Standby.none(standby.cluster()));
        byStandby.remove(standby.cluster());
      }
    }
  }
}
