package io.tidewater.protocol.message;

import io.tidewater.protocol.wire.Tag;
import java.util.List;
import java.util.Map;

/** Between the dispatchers of one queue. Each is repeated while it is true, so any may be lost. */
public sealed interface DispatchMessage extends Message {
  String queue();

  /**
   * The sender has jobs that wait for workers. Long lists are sent in parts.
   *
   * @param types those that its own workers are too few for
   * @param stranded those that none of its workers handles
   * @param need counts down from the largest int, so that a small one takes only idle workers
   */
  @Tag(180)
  record Hunger(String queue, List<String> types, List<String> stranded, int need)
      implements DispatchMessage {
    public static final int SHARDS = 1_000;

    public static Hunger of(String queue, List<String> types, List<String> stranded, int supply) {
      return new Hunger(queue, types, stranded, Integer.MAX_VALUE - supply);
    }

    /** The sender's workers for each of the types, per {@link #SHARDS} shards that feed it. */
    public int supply() {
      return Integer.MAX_VALUE - need;
    }
  }

  /**
   * The sender holds the sluggish types of a pool to this share of its slots, and a dispatcher with
   * a higher ID is to do the same.
   *
   * @param pool a hash of the types that the pool's workers list, and of whether they poll
   * @param overloaded whether that has been found to complete more, as opposed to being tried
   */
  @Tag(185)
  record Backoff(String queue, int pool, double share, boolean overloaded)
      implements DispatchMessage {}

  /** How many overdue jobs in a row these types have had; 0 for one that is on time again. */
  @Tag(184)
  record Strikes(String queue, Map<String, Integer> byType) implements DispatchMessage {}
}
