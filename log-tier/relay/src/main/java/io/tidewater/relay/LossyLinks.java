package io.tidewater.relay;

import java.util.HashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds a dispatcher whose link to this node keeps stalling, as one that loses packets does. No one
 * stall is long enough for the {@link FailureDetector}.
 *
 * <p>A stall is a message that took much longer on its way than the one before it. So neither a
 * dispatcher that stood still counts, nor a lasting delay.
 */
final class LossyLinks {
  private static final Logger LOG = LoggerFactory.getLogger(LossyLinks.class);

  /** More than TCP's first resend takes, which jobs can bear. */
  private static final long STALL_MILLIS = 400;

  private static final int STALLS_MAX = 4;
  private static final long STALLS_FORGOTTEN_MILLIS = 10_000;
  private static final long AVOID_MILLIS = 30_000;
  private static final long NEVER = Long.MIN_VALUE / 2;
  private static final long UNKNOWN_TRANSIT = Long.MAX_VALUE / 2;

  private static final class Link {
    /** Of the last message: its time on the way, plus the difference between the clocks. */
    long transitMillis = UNKNOWN_TRANSIT;

    int stalls;
    long stalledAtMillis = NEVER;
    long avoidUntilMillis = NEVER;
  }

  private final Map<Integer, Link> links = new HashMap<>();

  /** A new session's dispatcher may have restarted, on a clock that has nothing of the last's. */
  void opened(int node) {
    links.computeIfAbsent(node, _ -> new Link()).transitMillis = UNKNOWN_TRANSIT;
  }

  /** {@code nowMillis} must leave out this node's own hold-ups. */
  void heard(int node, long sentAtMillis, long nowMillis) {
    Link link = links.computeIfAbsent(node, _ -> new Link());
    boolean stalled = nowMillis - sentAtMillis - link.transitMillis >= STALL_MILLIS;
    link.transitMillis = nowMillis - sentAtMillis;
    if (!stalled) {
      return;
    }
    link.stalls = hasStalledLately(link, nowMillis) ? link.stalls + 1 : 1;
    link.stalledAtMillis = nowMillis;
    // Where several links stall, this node or the whole cluster is overloaded, and no move helps.
    long stalling =
        links.values().stream().filter(each -> hasStalledLately(each, nowMillis)).count();
    if (link.stalls >= STALLS_MAX && stalling == 1) {
      if (!isLossy(node, nowMillis)) {
        LOG.info("the link from node {} keeps stalling, so its dispatcher is passed over", node);
      }
      link.avoidUntilMillis = nowMillis + AVOID_MILLIS;
    }
  }

  boolean isLossy(int node, long nowMillis) {
    Link link = links.get(node);
    return link != null && nowMillis < link.avoidUntilMillis;
  }

  private static boolean hasStalledLately(Link link, long nowMillis) {
    return nowMillis - link.stalledAtMillis <= STALLS_FORGOTTEN_MILLIS;
  }
}
