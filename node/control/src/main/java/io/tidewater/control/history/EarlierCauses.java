package io.tidewater.control.history;

import io.tidewater.protocol.History;
import io.tidewater.protocol.History.Episode;
import io.tidewater.protocol.NodeStats.Cause;
import io.tidewater.protocol.NodeStats.DispatchType;
import io.tidewater.protocol.TypeName;
import java.util.HashMap;
import java.util.Map;

/**
 * A dispatcher that starts in an incident takes slow runs for normal, but the history knows better.
 */
public final class EarlierCauses {
  private final Map<TypeName, Episode> open = new HashMap<>();
  private final long startedAtMillis;

  /** For a dispatcher that started then. */
  public EarlierCauses(History history, long startedAtMillis) {
    this.startedAtMillis = startedAtMillis;
    for (Episode episode : history.episodes()) {
      if (Episodes.isOpen(episode, history.endMillis())) {
        open.put(episode.name(), episode);
      }
    }
  }

  public DispatchType correct(DispatchType type) {
    Episode episode = type.cause() == Cause.WORKERS_BUSY ? open.get(type.name()) : null;
    return episode == null
        ? type
        : new DispatchType(
            type.name(),
            type.buffered(),
            type.running(),
            type.meanRunMicros(),
            type.oldestDueAtMillis(),
            causeOf(type, episode),
            type.recorded());
  }

  private Cause causeOf(DispatchType type, Episode episode) {
    if (type.meanRunMicros() == 0) {
      return had(episode, Cause.HUNG) ? Cause.HUNG : type.cause();
    }
    boolean isAsSlow = type.meanRunMicros() >= episode.meanRunMicrosMax() / 2;
    return isAsSlow && had(episode, Cause.SLOW_HANDLERS) ? Cause.SLOW_HANDLERS : type.cause();
  }

  private boolean had(Episode episode, Cause cause) {
    return episode.causes().stream()
        .anyMatch(spell -> spell.cause() == cause && spell.firstAtMillis() < startedAtMillis);
  }
}
