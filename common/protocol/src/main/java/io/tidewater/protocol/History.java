package io.tidewater.protocol;

import io.tidewater.protocol.NodeStats.Cause;
import io.tidewater.protocol.wire.Extension;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's last hours. Samples are in order of time, and episodes of their beginnings.
 *
 * @param partial true if a node that keeps a copy did not answer, and may have more. Never stored
 */
public record History(
    List<Sample> samples,
    List<Episode> episodes,
    @Extension(value = 1071, advisory = true) @Nullable Boolean partial) {
  public static final History EMPTY = new History(List.of(), List.of());

  public static final long SAMPLE_MILLIS = 10_000;

  public History(List<Sample> samples, List<Episode> episodes) {
    this(samples, episodes, null);
  }

  /**
   * The cluster at one time, or for an old sample over the span that ends then.
   *
   * @param partial it may lack some jobs, as when a shard had no leader
   * @param silent the first few of the nodes that did not answer
   * @param queueQuotasOnly true if it was refusing though the disks had room
   */
  public record Sample(
      long timeMillis,
      long spanMillis,
      boolean partial,
      boolean refusing,
      List<Integer> silent,
      List<Flow> queues,
      @Extension(value = 4700, advisory = true) @Nullable Boolean queueQuotasOnly) {

    Sample within(Predicate<String> isVisible) {
      List<Flow> shown = queues.stream().filter(flow -> isVisible.test(flow.queue())).toList();
      boolean amongOthers =
          shown.isEmpty() && queues.stream().anyMatch(flow -> flow.queue().equals(TypeName.ANY));
      return new Sample(
          timeMillis, spanMillis, partial || amongOthers, refusing, silent, shown, queueQuotasOnly);
    }
  }

  /** One queue, or under the name {@code *} all that are not listed. Rates are jobs a second. */
  public record Flow(
      String queue,
      long waiting,
      long delayed,
      long running,
      long oldestAgeMillis,
      double enqueued,
      double completed,
      double failed) {}

  /**
   * A time in which a type was behind, failing or hung, with the worst that was seen of it.
   *
   * @param seenAtMillis of the last sample that found it so
   * @param causes in the order in which they appeared. One that came back after a lull is there
   *     again
   */
  public record Episode(
      TypeName name,
      long beganAtMillis,
      long seenAtMillis,
      List<Spell> causes,
      long waitingMax,
      long ageMillisMax,
      long meanRunMicrosMax) {}

  /** A time in which the samples kept giving this cause. */
  public record Spell(Cause cause, long firstAtMillis, long lastAtMillis) {}

  /** What has been added or changed since then. */
  public History after(long millis) {
    return new History(
        samples.stream().filter(sample -> sample.timeMillis() > millis).toList(),
        episodes.stream().filter(episode -> episode.seenAtMillis() > millis).toList());
  }

  /** With only some queues. */
  public History within(Predicate<String> isVisible) {
    return new History(
        samples.stream().map(sample -> sample.within(isVisible)).toList(),
        episodes.stream().filter(episode -> isVisible.test(episode.name().queue())).toList(),
        partial);
  }

  public History partialIf(boolean isPartial) {
    return new History(samples, episodes, isPartial ? true : null);
  }

  /** The time of the last sample, or 0. */
  public long endMillis() {
    return samples.isEmpty() ? 0 : samples.get(samples.size() - 1).timeMillis();
  }
}
