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
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.protocol.wire.MalformedException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves the standby clusters that copy this shard. No enqueue ever waits for one. */
final class Standbys {
  /** A standby that is silent for so long costs the shard nothing more. */
  private static final long SILENCE_MILLIS_MAX = 600_000;

  private static final int RECORDS_PER_PAGE_MAX = 32_768;
  private static final int DELTA_BYTES_MAX = 1 << 20;

  /** Whatever is dropped beyond this is asked for again. */
  private static final int WAITING_MAX = 4_096;

  private record Waiting(long index, Runnable action) {}

  private final Group group;
  private final ShardStore store;
  private final Proposals proposals;
  private final HashRange hashRange;
  private final MapInForce mapInForce;
  private final Supplier<Policies> policies;
  private final Clock clock;

  /** By standby, the index of its latest snapshot. */
  private final Map<Long, Long> savedIndexes = new HashMap<>();

  private final ArrayDeque<Waiting> waiting = new ArrayDeque<>();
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
      asked = Ask.CODEC.decode(request.ask());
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
    boolean isLast = policies.get().closure() == Closure.REPLACED;
    if (isLast) {
      // No later leader may then serve by a map in which the cluster is open.
      mapInForce.log(policies.get().topology().map().version());
    }
    long spare = proposals.skipSequence();
    // The commit also shows that no later leader has confirmed anything before the request came.
    proposals.afterCommit(() -> read(call, ask, spare, isLast));
  }

  private @Nullable String objectionTo(ShardRequest.Pull request, Ask ask, Mirrored.Source own) {
    Mirrored.Source copied = ask.cursor().source();
    if (request.primary() != policies.get().topology().map().clusterId()) {
      return "another cluster now answers at the primary's address";
    }
    if (hashRange.served().first() != request.firstHash()
        || hashRange.served().last() != ask.lastHash()) {
      return "it is to split as the primary's shard has";
    }
    boolean hasForked =
        copied != null
            && (!Objects.equals(copied.seal(), own.seal())
                || own.epoch() != (copied.shard() == own.shard() ? copied.epoch() : 0));
    return hasForked || ask.cursor().haveBelow() > proposals.nextSequence()
        ? "one of the two clusters has accepted a loss on this shard, and the standby may have"
            + " jobs that the primary has lost; promote it, or found a new standby"
        : null;
  }

  private Ask bounded(Ask ask) {
    return new Ask(
        ask.cursor(),
        ask.lastHash(),
        ask.savedIndex(),
        Math.clamp(
            ask.recordBytes(), 1, Ask.recordBytesMax(store, policies.get().topology().map())),
        Math.clamp(ask.deltaBytes(), 256, DELTA_BYTES_MAX));
  }

  private void follow(long standby, long savedIndex) {
    long now = clock.wallMillis();
    if (proposals.notes().standbyUntilMillis(standby) < now + SILENCE_MILLIS_MAX * 9 / 10) {
      proposals.note(new Standby(standby, now + SILENCE_MILLIS_MAX));
    }
    savedIndexes.put(standby, savedIndex);
    release();
  }

  private void read(Call call, Ask ask, long spare, boolean isLast) {
    int recordsMax = Math.clamp(2L * ask.recordBytes() / meanRecordBytes, 16, RECORDS_PER_PAGE_MAX);
    var moment = new Moment(MapInForce.loggedIn(store.range()), isLast);
    new PageReader(store, () -> appliedIndex, ask, spare, recordsMax, moment)
        .read(
            (records, page) -> {
              measure(records);
              call.reply(new ShardReply.Pulled(call.id(), records, page));
            },
            call::redirect);
  }

  private void measure(List<byte[]> records) {
    if (!records.isEmpty()) {
      meanRecordBytes = records.stream().mapToLong(each -> each.length).sum() / records.size();
    }
  }

  /** Runs the action once every standby has what is applied now, or else perhaps never. */
  void onceCopied(Runnable action) {
    waiting.add(new Waiting(appliedIndex, action));
    if (waiting.size() > WAITING_MAX) {
      waiting.remove();
    }
    release();
  }

  private void release() {
    long savedIndex = Long.MAX_VALUE;
    for (Standby standby : proposals.notes().standbys()) {
      savedIndex = Math.min(savedIndex, savedIndexes.getOrDefault(standby.cluster(), 0L));
    }
    while (!waiting.isEmpty() && waiting.element().index <= savedIndex) {
      waiting.remove().action.run();
    }
  }

  void tick() {
    for (Standby standby : proposals.notes().standbys()) {
      if (standby.untilMillis() <= clock.wallMillis()) {
        proposals.note(Standby.none(standby.cluster()));
        savedIndexes.remove(standby.cluster());
      }
    }
  }
}
