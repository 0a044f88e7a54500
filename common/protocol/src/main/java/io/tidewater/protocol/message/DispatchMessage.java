package io.tidewater.protocol.message;

import io.tidewater.protocol.wire.Tag;
import java.util.List;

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
   * To those that may issue the queue's permits. The sender has given up all its earlier ones. With
   * no wants it asks for {@link Backing} instead, which only a node that knows of that ever does.
   */
  @Tag(181)
  record PermitsWanted(String queue, long number, List<Want> wants) implements DispatchMessage {}

  /** Answers the request with that number. The permits last until the next request. */
  @Tag(182)
  record PermitsGranted(String queue, long number, List<Permit> permits)
      implements DispatchMessage {}

  /** If {@code backs}, the sender will back no other issuer for half a second. */
  @Tag(183)
  record Backing(String queue, long number, boolean backs) implements DispatchMessage {}

  /** These types have proved slow at the sender. It is sent from cluster format 2 on. */
  @Tag(184)
  record Suspects(String queue, List<String> types) implements DispatchMessage {}

  /** A limited type that runs at the sender, or has jobs there. */
  record Want(String type, int running, boolean hasJobs, int unusedStarts) {}

  /** Allows this many starts, while fewer than {@code runningMax} jobs run at the receiver. */
  record Permit(String type, int runningMax, int starts) {}
}
