package io.tidewater.gateway.json;

import io.tidewater.protocol.NodeStats.Cause;
import io.tidewater.protocol.NodeStats.DispatchType;
import io.tidewater.protocol.NodeStats.LogType;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.ControlReply;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** One type as both tiers see it. A tier that does not know the type contributes zeros. */
public record TypeSummary(LogType log, DispatchType dispatch) {
  /** In order of name. */
  public static List<TypeSummary> of(ControlReply.Stats stats) {
    Map<TypeName, TypeSummary> types = new TreeMap<>();
    for (LogType log : stats.logTypes()) {
      types.put(
          log.name(), new TypeSummary(log, new DispatchType(log.name(), 0, 0, 0, 0, Cause.NONE)));
    }
    for (DispatchType dispatch : stats.dispatchTypes()) {
      TypeSummary known = types.get(dispatch.name());
      LogType log =
          known != null ? known.log() : new LogType(dispatch.name(), 0, 0, 0, 0, 0, 0, 0, 0, 0);
      types.put(dispatch.name(), new TypeSummary(log, dispatch));
    }
    return List.copyOf(types.values());
  }

  public TypeName name() {
    return log.name();
  }

  /** Jobs that are due and not running. */
  public long waiting() {
    return Math.max(0, log.unfinished() - log.delayed() - dispatch.running());
  }

  /** How long the oldest waiting job has been due; 0 if there is none. */
  public long oldestAgeMillis(long nowMillis) {
    return Math.max(
        age(log.oldestDueAtMillis(), nowMillis), age(dispatch.oldestDueAtMillis(), nowMillis));
  }

  private static long age(long dueAtMillis, long nowMillis) {
    return dueAtMillis == 0 ? 0 : Math.max(0, nowMillis - dueAtMillis);
  }
}
