package io.tidewater.control;

import static io.tidewater.protocol.mirror.Mirroring.UNREACHABLE;

import io.tidewater.control.ControlMessage.Led;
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
import io.tidewater.protocol.mirror.KnownStandby;
import io.tidewater.protocol.mirror.Mirroring;
import io.tidewater.protocol.mirror.Mirroring.Stage;
import io.tidewater.protocol.mirror.Primary;
import io.tidewater.protocol.mirror.Replaced;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a standby's map like its primary's in ranges and settings, and takes it through its stages.
 * It lasts for one term of the control group's leader.
 */
final class MirrorPlan {
  private static final long READ_MILLIS = 200;

  /** It outlasts a failover of the primary's control group. */
  private static final long SILENCE_MILLIS = 3_000;

  private static final int POLICY_BYTES_PER_DELTA = 16 << 10;

  private final Primary primary;
  private final Operations operations;
  private final Roster roster;
  private final Promotion promotion;
  private final Clock clock;
  private ClusterMap source = ClusterMap.NONE;
  private String failure = "";
  private @Nullable Mirroring seen;
  private long seenVersion;
  private long stageSinceMillis;
  private long freshAtMillis = Long.MIN_VALUE;
  private long heardAtMillis;
  private long readAtMillis;
  private boolean isReading;
  private boolean hasRechecked;
  private boolean hasNews;

  MirrorPlan(Primary primary, Operations operations, Roster roster, Clock clock) {
    this.primary = primary;
    this.operations = operations;
    this.roster = roster;
    this.clock = clock;
    promotion = new Promotion(primary, roster, clock);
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
              request.requestId(),
              "invalid",
              "only this release's `tidewater mirror` changes this policy");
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
    if (now == null) {
      return next.equals(moved);
    }
    return next.equals(moved)
        || next.equals(moved.abandoned())
        || next.equals(now.primaryId() == 0 ? moved.starting() : moved.promoting(next.mayForce()));
  }

  void tick(ClusterMap map) {
    long now = clock.monotonicMillis();
    if (map.version() != seenVersion) {
      follow(map, now);
    }
    Mirroring mirroring = seen;
    if (mirroring != null
        && mirroring.stage() == Stage.PROMOTED
        && mirroring.closedInVersion() != 0
        && !hasRechecked) {
      // An operator may have given this cluster up while it was away, and opened the old primary.
      hasRechecked = true;
      read(mirroring);
    }
    if (mirroring == null || !(mirroring.follows() || mirroring.stage() == Stage.STARTING)) {
      return;
    }
    if (now >= readAtMillis) {
      readAtMillis = now + READ_MILLIS;
      hasNews = true;
      read(mirroring);
    }
  }

  private void follow(ClusterMap map, long now) {
    Mirroring latest = Mirroring.of(map);
    if (latest == null || seen == null || !latest.servers().equals(seen.servers())) {
      source = ClusterMap.NONE;
      failure = "";
      heardAtMillis = now;
      if (isReading) {
        primary.abandonCalls();
      }
    }
    if (latest != null && (seen == null || seen.stage() != latest.stage())) {
      stageSinceMillis = now;
      readAtMillis = now;
      if (seen != null && seen.stage() == Stage.PROMOTING) {
        // Whether a returning primary is closed must not depend on how soon it returns.
        primary.abandonCalls();
        hasRechecked = latest.stage() == Stage.PROMOTED;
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
    long askedAtMillis = clock.monotonicMillis();
    primary.readMap(
        mirroring,
        map -> {
          isReading = false;
          if (seen != null && seen.servers().equals(mirroring.servers())) {
            receive(map, seen, askedAtMillis);
          }
          hangUpIfPromoted();
        },
        reason -> {
          isReading = false;
          if (seen != null && seen.servers().equals(mirroring.servers())) {
            failure = reason;
          }
          hangUpIfPromoted();
        });
  }

  private void hangUpIfPromoted() {
    if (seen != null && seen.stage() == Stage.PROMOTED) {
      primary.abandonCalls();
    }
  }

  private void receive(ClusterMap map, Mirroring mirroring, long askedAtMillis) {
    if (mirroring.primaryId() == 0 || mirroring.primaryId() == map.clusterId()) {
      failure = "";
      heardAtMillis = clock.monotonicMillis();
      freshAtMillis = askedAtMillis;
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
          case FOLLOWING, PROMOTING ->
              promotion.advance(copy(before, draft, survey), draft.base(), source, isSilent());
          case PROMOTED -> Promotion.recheck(before, source);
          case UNCHECKED -> before;
        };
    if (!after.equals(before)) {
      operations.put(Mirroring.POLICY, after.toPolicy(), draft);
    }
  }

  private Mirroring start(Mirroring mirroring, Draft draft, Survey survey) {
    KnownStandby own = FormatPlan.knownStandby(draft, roster, clock.monotonicMillis());
    String objection =
        (own == KnownStandby.NONE || own == KnownStandby.UNKNOWN)
            ? objectionToSource(draft.base())
            : "this cluster has been a primary, and is never a standby; found a new one";
    if (objection != null || !source.coversAllHashes()) {
      return mirroring.withTrouble(Objects.requireNonNullElse(objection, troubleOfLink()));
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
    return objectionToFormat(own);
  }

  private @Nullable String objectionToFormat(ClusterMap own) {
    return source.hasFormat(ClusterMap.FORMAT_MIN) && own.hasFormat(source.formatVersion())
        ? null
        : "the primary has format %d, and this cluster %d; upgrade the older"
            .formatted(source.formatVersion(), own.formatVersion());
  }

  private String troubleOfLink() {
    if (!failure.isEmpty()) {
      return UNREACHABLE + failure;
    }
    return isSilent() ? UNREACHABLE + "it does not answer" : "";
  }

  private boolean isSilent() {
    return clock.monotonicMillis() - heardAtMillis > SILENCE_MILLIS;
  }

  private Mirroring copy(Mirroring mirroring, Draft draft, Survey survey) {
    // Settings of a later format could not be stored here.
    String obstacle = source.version() == 0 ? null : objectionToFormat(draft.base());
    boolean hasCopied =
        obstacle == null && source.version() > mirroring.settingsVersion() && copySettings(draft);
    if (obstacle == null && draft.base().coversAllHashes() && !followSplits(draft, survey)) {
      obstacle =
          "the primary has split a shard, and too few of the standby's nodes are up with room for that";
    }
    return (hasCopied ? mirroring.withSettingsOf(source.version()) : mirroring)
        .withTrouble(troubleOf(mirroring, draft.base(), Objects.requireNonNullElse(obstacle, "")));
  }

  private String troubleOf(Mirroring mirroring, ClusterMap own, String obstacle) {
    Replaced closing = Replaced.of(source);
    if (closing != null && closing.successor() != own.clusterId()) {
      return "the primary has been closed for another standby, whose later work this one lacks";
    }
    String known = mirroring.trouble();
    String ofLink = troubleOfLink();
    if (mirroring.stage() == Stage.FOLLOWING
        && (closing != null
            || (known.equals(Mirroring.REOPENING) && freshAtMillis < stageSinceMillis))) {
      return Mirroring.REOPENING;
    }
    if (!ofLink.isEmpty()) {
      // The first reason stays, as each change is a new version of the map.
      return known.startsWith(UNREACHABLE) ? known : ofLink;
    }
    return source.version() == 0 ? known : obstacle;
  }

  /** Returns false if some shard's child has no place. */
  private boolean followSplits(Draft draft, Survey survey) {
    if (source.shards().size() <= draft.base().shards().size()) {
      return true;
    }
    Copies copies = new Copies(draft, survey);
    Set<Integer> parents = draft.parents();
    Map<Integer, Led> leaders = roster.reportsOfLeaders(draft.base(), clock.monotonicMillis());
    boolean hasPlaces = true;
    for (Shard own : draft.base().shards()) {
      List<Shard> children =
          source.shards().stream()
              .filter(
                  each -> each.firstHash() > own.firstHash() && each.firstHash() <= own.lastHash())
              .toList();
      Led led = leaders.get(own.id());
      boolean mustSplit = led != null && led.copy() != null && led.copy().mustSplit();
      if (mustSplit && !children.isEmpty() && !parents.contains(own.id())) {
        hasPlaces &= copies.followSplit(own, children.get(children.size() / 2).firstHash());
      }
    }
    return hasPlaces;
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
}
