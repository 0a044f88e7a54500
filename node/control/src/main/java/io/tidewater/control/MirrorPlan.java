package io.tidewater.control;

import io.tidewater.protocol.Clock;
import io.tidewater.protocol.Closure;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.ClusterMap.Shard;
import io.tidewater.protocol.FormatWait;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.PolicyChange;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.mirror.Mirroring;
import io.tidewater.protocol.mirror.Mirroring.Stage;
import io.tidewater.protocol.mirror.Primary;
import io.tidewater.protocol.mirror.Replaced;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a standby's map like its primary's in ranges and settings, and closes the primary for a
 * promotion. It lasts for one term of the control group's leader.
 */
final class MirrorPlan {
  private static final long READ_MILLIS = 200;

  /** It outlasts a failover of the primary's control group. */
  private static final long SILENCE_MILLIS = 3_000;

  /** How long a primary that answers has to close, before a promotion is forced. */
  private static final long CLOSING_MILLIS_MAX = 5_000;

  private static final int POLICY_BYTES_PER_DELTA = 16 << 10;

  private final Primary primary;
  private final Operations operations;
  private final Clock clock;
  private ClusterMap source = ClusterMap.NONE;
  private String failure = "";
  private @Nullable Mirroring seen;
  private long seenVersion;
  private long stageSinceMillis;
  private long heardAtMillis;
  private long readAtMillis;
  private boolean isReading;
  private boolean isClosing;
  private boolean hasNews;

  MirrorPlan(Primary primary, Operations operations, Clock clock) {
    this.primary = primary;
    this.operations = operations;
    this.clock = clock;
    readAtMillis = clock.monotonicMillis();
  }

  /** Null unless the request would undo what a mirror has done, or is to do. */
  static Refusal.@Nullable Rejected objectionTo(ControlRequest.ForLeader request, Draft draft) {
    Mirroring now = Mirroring.of(draft.policy(Mirroring.POLICY));
    if (request instanceof ControlRequest.ChangePolicy edit
        && edit.name().equals(Mirroring.POLICY)) {
      Policy before = draft.policy(Mirroring.POLICY);
      Policy after = edit.change().applyTo(before);
      // A stale compare-and-set is refused as a conflict.
      boolean isStale =
          edit.change().expected() != null && !before.equals(edit.change().expected());
      return isStale || mayChange(now, after)
          ? null
          : new Refusal.Rejected(
              request.requestId(), "invalid", "only `tidewater mirror` changes this policy");
    }
    boolean editsSettings =
        request instanceof ControlRequest.PutLimit
            || request instanceof ControlRequest.PutSchedule
            || (request instanceof ControlRequest.ChangePolicy edit
                && !edit.name().equals(FormatWait.HOLD));
    if (editsSettings && now != null && now.stage() != Stage.PROMOTED) {
      return Closure.STANDBY.refusal(request.requestId());
    }
    boolean reopens =
        request instanceof ControlRequest.ChangePolicy edit && edit.name().equals(Replaced.POLICY);
    return editsSettings && !reopens && !draft.policy(Replaced.POLICY).equals(Policy.EMPTY)
        ? Closure.REPLACED.refusal(request.requestId())
        : null;
  }

  private static boolean mayChange(@Nullable Mirroring now, Policy policy) {
    Mirroring next = Mirroring.of(policy);
    if (next == null) {
      return policy.equals(Policy.EMPTY) && (now == null || now.primaryId() == 0);
    }
    Mirroring moved =
        (now == null ? Mirroring.unchecked(List.of()) : now).withServers(next.servers());
    return next.equals(moved)
        || (now != null
            && next.equals(
                now.primaryId() == 0 ? moved.starting() : moved.promoting(next.mayForce())));
  }

  void tick(ClusterMap map) {
    long now = clock.monotonicMillis();
    if (map.version() != seenVersion) {
      follow(map, now);
    }
    Mirroring mirroring = seen;
    if (mirroring == null || !(mirroring.follows() || mirroring.stage() == Stage.STARTING)) {
      return;
    }
    if (now >= readAtMillis) {
      readAtMillis = now + READ_MILLIS;
      hasNews = true;
      read(mirroring);
    }
    if (mirroring.stage() == Stage.PROMOTING
        && !isClosing
        && !Replaced.isClosed(source)
        && source.version() > 0
        && hasNews) {
      isClosing = true;
      primary.close(mirroring, map.clusterId(), () -> isClosing = false);
    }
  }

  private void follow(ClusterMap map, long now) {
    Mirroring latest = Mirroring.of(map);
    if (latest == null || seen == null || !latest.servers().equals(seen.servers())) {
      source = ClusterMap.NONE;
      failure = "";
      heardAtMillis = now;
    }
    if (latest != null && (seen == null || seen.stage() != latest.stage())) {
      stageSinceMillis = now;
      readAtMillis = now;
      if (latest.stage() == Stage.PROMOTED) {
        // Whether a returning primary is closed must not depend on how soon it returns.
        primary.abandonCalls();
      }
    }
    seen = latest;
    seenVersion = map.version();
  }

  private void read(Mirroring mirroring) {
    if (isReading) {
      return;
    }
    isReading = true;
    primary.readMap(
        mirroring,
        map -> {
          isReading = false;
          if (seen != null && seen.servers().equals(mirroring.servers())) {
            receive(map, seen);
          }
        },
        reason -> {
          isReading = false;
          failure = reason;
        });
  }

  private void receive(ClusterMap map, Mirroring mirroring) {
    if (mirroring.primaryId() == 0 || mirroring.primaryId() == map.clusterId()) {
      failure = "";
      heardAtMillis = clock.monotonicMillis();
      if (map.clusterId() != source.clusterId() || map.version() > source.version()) {
        source = map;
        hasNews = true;
      }
    }
  }

  /** Whether {@link #plan} is due. */
  boolean takeNews() {
    boolean had = hasNews;
    hasNews = false;
    return had;
  }

  /** The draft must be for this alone. */
  void plan(Draft draft, Survey survey) {
    Mirroring before = Mirroring.of(draft.base());
    if (before == null || !before.equals(seen)) {
      return;
    }
    Mirroring after =
        switch (before.stage()) {
          case STARTING -> start(before, draft, survey);
          case FOLLOWING -> copy(before, draft, survey);
          case PROMOTING -> promote(copy(before, draft, survey), draft.base());
          case UNCHECKED, PROMOTED -> before;
        };
    if (!after.equals(before)) {
      operations.put(Mirroring.POLICY, after.toPolicy(), draft);
    }
  }

  private Mirroring start(Mirroring mirroring, Draft draft, Survey survey) {
    String objection = objectionToSource(draft.base());
    if (objection != null || !source.coversAllHashes()) {
      return mirroring.withTrouble(Objects.requireNonNullElse(objection, trouble()));
    }
    Placement placement = new Placement(draft, survey);
    int firstShard =
        new NewShards(draft, survey, placement, new Zones(draft, survey, placement))
            .refoundLike(source.shards());
    return firstShard == 0 ? mirroring : mirroring.following(source.clusterId(), firstShard);
  }

  private @Nullable String objectionToSource(ClusterMap own) {
    if (source.version() == 0) {
      return null;
    }
    if (source.clusterId() == own.clusterId()) {
      return "those servers are this very cluster's";
    }
    Closure closure = Closure.of(source);
    if (closure != null) {
      return "the primary says: " + closure.reason();
    }
    return source.hasFormat(ClusterMap.FORMAT_MIN) && own.hasFormat(source.formatVersion())
        ? null
        : "the primary has format %d, and this cluster %d; upgrade the older"
            .formatted(source.formatVersion(), own.formatVersion());
  }

  private String trouble() {
    if (!failure.isEmpty()) {
      return "the primary cannot be reached: " + failure;
    }
    return isSilent() ? "the primary does not answer" : "";
  }

  private boolean isSilent() {
    return clock.monotonicMillis() - heardAtMillis > SILENCE_MILLIS;
  }

  private Mirroring copy(Mirroring mirroring, Draft draft, Survey survey) {
    if (draft.base().coversAllHashes()) {
      followSplits(draft, survey);
    }
    boolean hasCopied = source.version() > mirroring.settingsVersion() && copySettings(draft);
    // The first reason stays, as each change is a new version of the map.
    boolean isKnown =
        !mirroring.trouble().isEmpty() && (!trouble().isEmpty() || source.version() == 0);
    return (hasCopied ? mirroring.withSettingsOf(source.version()) : mirroring)
        .withTrouble(isKnown ? mirroring.trouble() : trouble());
  }

  private void followSplits(Draft draft, Survey survey) {
    if (source.shards().size() <= draft.base().shards().size()) {
      return;
    }
    Copies copies = new Copies(draft, survey);
    Set<Integer> parents = draft.parents();
    for (Shard own : draft.base().shards()) {
      List<Shard> children =
          source.shards().stream()
              .filter(
                  each -> each.firstHash() > own.firstHash() && each.firstHash() <= own.lastHash())
              .toList();
      if (!children.isEmpty() && !parents.contains(own.id())) {
        copies.splitAt(own, children.get(children.size() / 2).firstHash());
      }
    }
  }

  /** Returns whether the draft has them all. */
  private boolean copySettings(Draft draft) {
    Set<TypeName> names = new TreeSet<>(source.policies().keySet());
    names.addAll(draft.base().policies().keySet());
    names.removeIf(
        name -> name.equals(FormatWait.HOLD) || name.queue().equals(PolicyChange.RESTORE_QUEUE));
    draft.define(source.defined());
    for (TypeName name : names) {
      Policy policy = source.policies().getOrDefault(name, Policy.EMPTY);
      if (!policy.equals(draft.policy(name))) {
        if (draft.policyBytes() >= POLICY_BYTES_PER_DELTA) {
          hasNews = true;
          return false;
        }
        operations.put(name, policy, draft);
      }
    }
    Set<String> queues = new TreeSet<>(source.used().keySet());
    queues.addAll(draft.base().used().keySet());
    for (String queue : queues) {
      if (!Objects.equals(source.used().get(queue), draft.base().used().get(queue))) {
        draft.putUse(queue, source.used().getOrDefault(queue, 0L));
      }
    }
    Long markedFrom = source.lettersMarkedFromMillis();
    if (markedFrom != null && !markedFrom.equals(draft.base().lettersMarkedFromMillis())) {
      draft.markLettersFrom(markedFrom);
    }
    Long tracedFrom = source.endsTracedFromMillis();
    if (tracedFrom != null && !tracedFrom.equals(draft.base().endsTracedFromMillis())) {
      draft.traceEndsFrom(tracedFrom);
    }
    return true;
  }

  /** A closed primary's last splits must be followed first, as nothing does that afterwards. */
  private Mirroring promote(Mirroring mirroring, ClusterMap own) {
    boolean isClosed = Replaced.isClosed(source);
    boolean isLevel =
        mirroring.settingsVersion() >= source.version()
            && source.forming().isEmpty()
            && source.shards().size() == own.shards().size();
    long waitedMillis = clock.monotonicMillis() - stageSinceMillis;
    boolean givesUp =
        (isSilent() && waitedMillis > SILENCE_MILLIS)
            || (!isClosed && waitedMillis > CLOSING_MILLIS_MAX);
    return (isClosed && isLevel) || (mirroring.mayForce() && givesUp)
        ? mirroring.promoted(isClosed)
        : mirroring;
  }
}
