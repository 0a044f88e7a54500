package io.tidewater.control;

import io.tidewater.cron.Ticks;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Defined;
import io.tidewater.protocol.Definitions;
import io.tidewater.protocol.Definitions.Scheduled;
import io.tidewater.protocol.Limit;
import io.tidewater.protocol.Limits;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.Schedule;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlRequest.PutLimit;
import io.tidewater.protocol.message.ControlRequest.PutSchedule;
import io.tidewater.protocol.message.Refusal.Rejected;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What the control group's leader makes of requests about shared limits and schedules. */
final class DefinitionOperations {
  private DefinitionOperations() {}

  static @Nullable String check(PutLimit request) {
    String problem = Limits.checkExactName("name", request.name());
    return problem != null || request.limit() == null ? problem : request.limit().check();
  }

  static @Nullable String check(PutSchedule request) {
    String problem = Limits.checkExactName("name", request.name());
    Schedule schedule = request.schedule();
    if (problem != null || schedule == null) {
      return problem;
    }

    try {
      problem = schedule.check();
      return problem == null
              && Ticks.of(schedule, ZoneOffset.UTC.getRules()).after(0) == Ticks.NEVER
          ? "cron names a time that never comes"
          : problem;
    } catch (IllegalArgumentException e) {
      return e.getMessage();
    }
  }

  static @Nullable Rejected put(PutLimit request, Draft draft) {
    String name = request.name();
    TypeName user =
        request.limit() == null
            ? draft.policiesThat(any -> name.equals(any.limit())).findFirst().orElse(null)
            : null;
    if (user != null) {
      return new Rejected(
          request.requestId(),
          "limit_in_use",
          "the policy of type %s in queue %s names this limit"
              .formatted(user.type(), user.queue()));
    }
    Definitions before = draft.definitions();
    Map<String, Limit> limits = with(before.limits(), name, request.limit());
    return define(request.requestId(), new Definitions(limits, before.schedules()), draft);
  }

  static @Nullable Rejected put(PutSchedule request, Draft draft, long nowMillis) {
    Definitions before = draft.definitions();
    Schedule schedule = request.schedule();
    Scheduled old = before.schedules().get(request.name());
    Scheduled next = null;
    if (schedule != null && old != null && old.schedule().hasTicksOf(schedule)) {
      // A deploy that sends the same times again must not pass over a tick that is just due.
      next = new Scheduled(schedule, old.sinceMillis(), old.offsets());
    } else if (schedule != null) {
      next =
          ZonePlan.withCurrentOffsets(new Scheduled(schedule, nowMillis), nowMillis).orElse(null);
      if (next == null) {
        return new Rejected(
            request.requestId(),
            "invalid",
            "zone must be a name such as Europe/Paris that the nodes' JDK knows");
      }
    }
    Map<String, Scheduled> schedules = with(before.schedules(), request.name(), next);
    return define(request.requestId(), new Definitions(before.limits(), schedules), draft);
  }

  /** Why the cluster, as it is, cannot take a policy. */
  static @Nullable Rejected objectionTo(long requestId, Policy policy, Draft draft) {

    // A limit that is misspelled would otherwise limit nothing, in silence.
    return policy.limit() == null || draft.definitions().limits().containsKey(policy.limit())
        ? null
        : new Rejected(
            requestId,
            "invalid",
            "limit names " + policy.limit() + ", which must be defined first");
  }

  /**
   * Each queue counts a limit by itself, so a second one would double it. The first goes unnamed,
   * as the caller may have no right on it.
   */
  static @Nullable Rejected objectionToJoining(
      long requestId, String queue, String limit, Draft draft) {
    List<String> queues =
        draft.policiesThat(any -> limit.equals(any.limit())).map(TypeName::queue).toList();
    return queues.isEmpty() || queues.contains(queue)
        ? null
        : new Rejected(
            requestId,
            "invalid",
            ("another queue already names the limit %s, which holds within one queue only;"
                    + " move these types to that queue, or give each queue a limit of its own")
                .formatted(limit));
  }

  /** Those with the name, or all if it is empty. */
  static ControlReply.DefinitionsFound reply(
      long requestId, ClusterMap map, String name, long nowMillis) {
    Definitions all = map.defined();
    var named = new Definitions(named(all.limits(), name), named(all.schedules(), name));
    Map<String, Long> next = new TreeMap<>();
    named.schedules().forEach((key, each) -> next.put(key, Ticks.of(each).after(nowMillis)));
    return new ControlReply.DefinitionsFound(requestId, new Defined(named, next), map.version());
  }

  private static @Nullable Rejected define(long requestId, Definitions after, Draft draft) {
    if (after.equals(draft.definitions())) {
      return null;
    }

    String problem = after.checkSize();
    if (problem != null) {
      return new Rejected(requestId, "too_many_definitions", problem);
    }
    draft.define(after);
    return null;
  }

  private static <T> Map<String, T> with(Map<String, T> all, String name, @Nullable T value) {
    Map<String, T> changed = new TreeMap<>(all);
    changed.compute(name, (_, _) -> value);
    return changed;
  }

  private static <T> Map<String, T> named(Map<String, T> all, String name) {
    T one = all.get(name);
    return name.isEmpty() ? all : one == null ? Map.of() : Map.of(name, one);
  }
}
