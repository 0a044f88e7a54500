package io.tidewater.control.history;

import io.tidewater.protocol.ClusterStats;
import io.tidewater.protocol.History;
import io.tidewater.protocol.History.Episode;
import io.tidewater.protocol.NodeStats;
import io.tidewater.protocol.NodeStats.Cause;
import io.tidewater.protocol.Reading;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.TypeName;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;

/** Makes and merges histories. A merge takes parts in any order, and any number of times. */
public final class Histories {
  private static final long KEPT_MILLIS = 6 * 3_600_000;

  private Histories() {}

  /** The types whose figures the next sample needs from every node. */
  public static List<TypeName> watched(History history) {
    return history.episodes().stream()
        .filter(episode -> Episodes.isOpen(episode, history.endMillis()))
        .map(Episode::name)
        .toList();
  }

  /** Of one moment. */
  public static History of(
      long nowMillis,
      ClusterStats stats,
      List<Reading> readings,
      List<TypeName> watched,
      Topology topology) {
    List<NodeStats.Space> spaces = stats.nodes().stream().map(NodeStats::space).toList();
    boolean partial = !stats.shardsMissing().isEmpty();
    return new History(
        List.of(Samples.of(nowMillis, partial, spaces, stats.silent(), readings)),
        Episodes.notable(readings, Set.copyOf(watched))
            .map(type -> Episodes.of(type, causeOf(type, stats, topology), nowMillis))
            .toList());
  }

  public static History merge(List<History> parts, long nowMillis) {
    // What a wrong clock has put in the future would pass for the present.
    LongPredicate isKept =
        millis -> millis > nowMillis - KEPT_MILLIS && millis < nowMillis + History.SAMPLE_MILLIS;
    return new History(
        Samples.thin(
            parts.stream()
                .flatMap(part -> part.samples().stream())
                .filter(sample -> isKept.test(sample.timeMillis())),
            nowMillis),
        Episodes.thin(
            parts.stream()
                .flatMap(part -> part.episodes().stream())
                .filter(episode -> isKept.test(episode.seenAtMillis())),
            nowMillis));
  }

  /** A dispatcher knows nothing of a type that it has no job of. */
  private static Cause causeOf(Reading type, ClusterStats stats, Topology topology) {
    String queue = type.name().queue();
    if (topology.policyOf(queue, type.name().type()).paused()) {
      return Cause.PAUSED;
    }
    return type.cause() == Cause.NO_WORKERS && stats.lacksDispatcherOf(queue, topology)
        ? Cause.UNKNOWN
        : type.cause();
  }
}
