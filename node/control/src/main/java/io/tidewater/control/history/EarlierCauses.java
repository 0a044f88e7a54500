package io.tidewater.control.history;

import io.tidewater.protocol.History;
import io.tidewater.protocol.History.Episode;
import io.tidewater.protocol.NodeStats.Cause;
import io.tidewater.protocol.TypeName;
import java.util.HashMap;
import java.util.Map;

/**
 * A dispatcher that starts in an incident takes slow runs for normal, but the history knows better.
 */
public final class EarlierCauses {
  private final Map<TypeName, Episode> open = new HashMap<>();
  private final long upMillis;
  private final long startedAtMillis;

  /** For a dispatcher that has been up for so long. */
  public EarlierCauses(History history, long upMillis, long nowMillis) {
    this.upMillis = upMillis;
    startedAtMillis = nowMillis - upMillis;
    for (Episode episode : history.episodes()) {
      if (Episodes.isOpen(episode, history.endMillis())) {
        open.put(episode.name(), episode);
      }
    }
  }

  /** Whether this is what a new dispatcher says of a slow or hung type. */
  public static boolean mayHideOne(Cause cause) {
    return cause == Cause.WORKERS_BUSY || cause == Cause.WORKERS_SILENT;
  }

  public Cause correct(TypeName name, Cause cause, long meanRunMicros) {
    Episode episode = open.get(name);
    if (episode == null || !mayHideOne(cause)) {
      return cause;
    }
    boolean noneHasEnded = meanRunMicros == 0;
    if (noneHasEnded && had(episode, Cause.HUNG)) {
      return Cause.HUNG;
    }
    // The first jobs to end may have begun before the restart, and then seem quick. They hold the
    // slots for one run, so the mean is right only some time after a second.
    boolean isTooSoon = noneHasEnded || 1_000 * upMillis < 3 * episode.meanRunMicrosMax();
    boolean isAsSlow = isTooSoon || meanRunMicros >= episode.meanRunMicrosMax() / 2;
    return isAsSlow && had(episode, Cause.SLOW_HANDLERS) ? Cause.SLOW_HANDLERS : cause;
  }

  private boolean had(Episode episode, Cause cause) {
    return episode.causes().stream()
        .anyMatch(spell -> spell.cause() == cause && spell.firstAtMillis() < startedAtMillis);
  }
}
