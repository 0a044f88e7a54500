package io.tidewater.control;

import io.tidewater.control.ControlMessage.Answer;
import io.tidewater.control.ControlMessage.Forward;
import io.tidewater.control.ControlMessage.Heartbeat;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.MapDelta;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.UsedQueues;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.Reply;
import io.tidewater.protocol.mirror.Primary;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The control group's leader, for one term. It proposes one delta at a time, which holds all that
 * was asked or planned since the last, and sees that every member hears of it.
 */
final class Controller {
  private static final Logger LOG = LoggerFactory.getLogger(Controller.class);
  private static final long PLAN_MILLIS = 1_000;
  private static final long HANDING_OVER_PLAN_MILLIS = 250;
  private static final int REQUESTS_PER_DELTA_MAX = 32;
  private static final int POLICY_BYTES_PER_DELTA = 16 << 10;
  private static final int REMEMBERED_MAX = 8_192;

  private record Asked(int node, Forward forward) {}

  private record Decided(Asked asked, Function<Topology, Reply> reply) {}

  private final Platform platform;
  private final AddressBook book;
  private final MapCache cache;
  private final Heartbeats heartbeats;
  private final ControlMachine machine;
  private final long term;
  private final Roster roster;
  private final Operations operations;
  private final MirrorPlan mirrorPlan;
  private final ZonePlan zonePlan = new ZonePlan();
  private final RecentEdits recentEdits = new RecentEdits();
  private final Confirmations confirmations = new Confirmations();
  private final ArrayDeque<Asked> queued = new ArrayDeque<>();
  private final Map<String, Long> reportedUses = new TreeMap<>();
  private final List<Decided> decided = new ArrayList<>();

  /** So that a repeated request cannot undo a later one. Null until it is answered. */
  private final LinkedHashMap<Long, @Nullable Answer> remembered = new LinkedHashMap<>();

  private long proposedVersion;
  private long readIndex;
  private long plannedAtMillis;
  private long announcedAtMillis;

  Controller(
      Platform platform,
      AddressBook book,
      MapCache cache,
      Heartbeats heartbeats,
      ControlMachine machine,
      Pacing pacing,
      Primary primary) {
    this.platform = platform;
    this.book = book;
    this.cache = cache;
    this.heartbeats = heartbeats;
    this.machine = machine;
    term = machine.leadingTerm();
    long nowMillis = platform.clock().monotonicMillis();
    roster = new Roster(cache.map(), pacing, nowMillis);
    operations = new Operations(platform.self(), platform.clock(), roster, cache.map());
    mirrorPlan = new MirrorPlan(primary, operations, roster, platform.clock());
    plannedAtMillis = nowMillis;
    announcedAtMillis = nowMillis - PLAN_MILLIS;
    LOG.info("Leading the control group in term {}, at map version {}", term, cache.version());
  }

  long term() {
    return term;
  }

  void receive(Heartbeat heartbeat) {
    ClusterMap.Member sender = heartbeat.member();
    roster.record(heartbeat, cache.topology(), platform.clock().monotonicMillis());
    confirmations.note(heartbeat);
    noteUses(heartbeat.load().newUses());
    confirmWhatIsInForce();
    heartbeats.update(
        book.routeTo(sender.id(), sender.address()),
        heartbeat.mapVersion(),
        platform.self(),
        /* wantsHeartbeat= */ false);
  }

  /** What does not fit is reported again. */
  private void noteUses(@Nullable Map<String, Long> uses) {
    if (uses != null) {
      uses.forEach((queue, atMillis) -> {
        if (reportedUses.size() < UsedQueues.BATCH_MAX
            && UsedQueues.isNews(cache.map(), queue, atMillis)) {
          reportedUses.merge(queue, atMillis, Math::max);
        }
      });
    }
  }

  void receive(int from, Forward forward) {
    Answer answer = remembered.get(forward.id());
    List<Integer> awaited = confirmations.shardsAwaitedBy(forward.id(), cache.map());
    if (answer != null) {
      platform.network().send(from, answer);
    } else if (!awaited.isEmpty()) {
      platform.network().send(from, new ControlMessage.Stored(forward.id(), awaited));
    } else if (!remembered.containsKey(forward.id()) && queued.size() < REMEMBERED_MAX / 2) {
      remembered.put(forward.id(), null);
      queued.add(new Asked(from, forward));
      if (remembered.size() > REMEMBERED_MAX) {
        remembered.pollFirstEntry();
      }
    }
  }

  void tick() {
    long nowMillis = platform.clock().monotonicMillis();
    // Each delta goes to every member, so a large cluster takes fewer and larger steps.
    long stepMillis = cache.map().members().size();
    long restMillis =
        cache.topology().isHandingOver()
            ? Math.max(stepMillis, HANDING_OVER_PLAN_MILLIS)
            : PLAN_MILLIS;
    long pauseMillis =
        roster.isUrgent() ? stepMillis / 10 : roster.hasNews() ? stepMillis : restMillis;
    mirrorPlan.tick(cache.map());
    if (canPropose() && mirrorPlan.takeNews()) {
      Draft draft = new Draft(cache.map());
      mirrorPlan.plan(draft, roster.survey(cache.topology(), nowMillis));
      propose(draft);
    }
    if (canPropose() && nowMillis - plannedAtMillis >= pauseMillis) {
      plannedAtMillis = nowMillis;
      Draft draft = new Draft(cache.map());
      if (!book.isMapConfirmed()) {
        forgetInheritedAddresses(draft);
      }
      Planner.plan(draft, roster.survey(cache.topology(), nowMillis));
      cache.note(FormatPlan.plan(draft, roster, cache.formatMin(), platform.clock()));
      zonePlan.plan(draft, platform.clock().wallMillis());
      operations.recordUses(reportedUses, draft);
      reportedUses.clear();
      propose(draft);
    }
    if (nowMillis - announcedAtMillis
        >= Math.max(stepMillis / 10, roster.isAnyoneBehind(cache.map()) ? 0 : 100)) {
      announcedAtMillis = nowMillis;
      roster.remind(
          cache.map(),
          nowMillis,
          (node, version) ->
              heartbeats.update(node, version, platform.self(), /* wantsHeartbeat= */ true));
    }
  }

  void flush() {
    // The range of a finished split takes no jobs until the map says so, so this skips the tick.
    if (roster.isUrgent() || roster.isAnyoneBehind(cache.map())) {
      tick();
    }
    if (!decided.isEmpty() && cache.version() >= proposedVersion && isReadConfirmed()) {
      readIndex = 0;
      decided.forEach(this::answer);
      decided.clear();
      confirmWhatIsInForce();
    }
    if (!queued.isEmpty() && canPropose()) {
      Draft draft = new Draft(cache.map());
      while (!queued.isEmpty()
          && decided.size() < REQUESTS_PER_DELTA_MAX
          && draft.policyBytes() < POLICY_BYTES_PER_DELTA) {
        Asked asked = queued.remove();
        ControlRequest.ForLeader request = asked.forward().request();
        Refusal.Rejected refusedMark = operations.objectionToMark(request, draft);
        if (refusedMark != null) {
          // Any producer may send these, so they stay out of the log and make no edit stale.
          answer(new Decided(asked, _ -> refusedMark));
        } else if (request instanceof ControlRequest.Edit edit && !recentEdits.admit(edit, draft)) {
          answer(new Decided(asked, _ -> stale(edit)));
        } else {
          decided.add(new Decided(asked, operations.decide(request, draft)));
          if (bindsShards(request)) {
            heartbeats.await(cache.version() + 1);
          }
        }
      }
      if (draft.hasChanges()
          || decided.stream()
              .anyMatch(each -> Operations.writes(each.asked().forward().request()))) {
        // Even a write that changes nothing goes through the log, in case this leader is deposed.
        proposeEvenIfEmpty(draft);
      } else if (decided.stream()
          .anyMatch(
              each -> !(each.asked().forward().request() instanceof ControlRequest.ListNodes))) {
        readIndex = machine.proposeNothing();
      } else {
        flush();
      }
    }
  }

  /** A deposed leader must not answer reads, as it may have missed a confirmed change. */
  private boolean isReadConfirmed() {
    return readIndex == 0
        || (machine.leadingTerm() == term && machine.group().applied().index() >= readIndex);
  }

  private void confirmWhatIsInForce() {
    confirmations.release(cache.map(), platform.clock().monotonicMillis());
    if (confirmations.isEmpty() && decided.isEmpty()) {
      heartbeats.await(null);
    }
  }

  /** Also where it changes nothing, as it may repeat an edit that was never confirmed. */
  private static boolean bindsShards(ControlRequest.ForLeader request) {
    return request instanceof ControlRequest.ChangePolicy
        || request instanceof ControlRequest.PutLimit
        || request instanceof ControlRequest.PutSchedule;
  }

  /** This map is about to list nodes where they are, which confirms all of its addresses. */
  private void forgetInheritedAddresses(Draft draft) {
    for (ClusterMap.Member listed : cache.map().members()) {
      draft.put(
          book.asFound(listed),
          "node " + listed.id() + " is no longer sought at " + listed.address());
    }
  }

  private static Reply stale(ControlRequest.Edit edit) {
    return new Refusal.Rejected(
        edit.requestId(), ControlRequest.Edit.STALE, "the cluster map has changed");
  }

  private boolean canPropose() {
    return cache.version() >= proposedVersion && decided.isEmpty() && machine.group().canPropose();
  }

  private void propose(Draft draft) {
    if (draft.hasChanges()) {
      proposeEvenIfEmpty(draft);
    }
  }

  private void proposeEvenIfEmpty(Draft draft) {
    MapDelta delta = draft.delta();
    draft.reasons().forEach(reason -> LOG.info("Map version {}: {}", delta.version(), reason));
    proposedVersion = delta.version();
    roster.proposed(draft, platform.clock().monotonicMillis());
    machine.propose(delta);
  }

  private void answer(Decided decision) {
    Forward forward = decision.asked().forward();
    Reply reply = decision.reply().apply(cache.topology());
    Answer answer =
        reply instanceof Refusal.Rejected rejection
            ? new Answer(forward.id(), cache.version(), null, rejection)
            : new Answer(forward.id(), cache.version(), (ControlReply) reply, null);
    Runnable send = () -> send(decision.asked(), answer);
    if (answer.reply() != null && bindsShards(forward.request())) {
      confirmations.hold(forward.id(), cache.version(), platform.clock().monotonicMillis(), send);
    } else {
      send.run();
    }
  }

  private void send(Asked asked, Answer answer) {
    Forward forward = asked.forward();
    if (Operations.writes(forward.request())) {
      remembered.replace(forward.id(), answer);
    } else {
      remembered.remove(forward.id());
    }
    platform.network().send(asked.node(), answer);
  }
}
