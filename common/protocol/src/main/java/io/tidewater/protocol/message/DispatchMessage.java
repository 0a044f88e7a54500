package io.tidewater.protocol.message;

import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.WorkerTag;
import io.tidewater.protocol.wire.Tag;
import java.util.List;
import java.util.Map;

/** Between dispatchers. Each is repeated while it is true, so any may be lost. */
public sealed interface DispatchMessage extends Message {
  /**
   * The dispatcher on {@code origin} has jobs that wait. Long lists are sent in parts.
   *
   * @param onward how many more of the queue's peers the receiver is to see that it reaches
   * @param stranded the types that none of the origin's workers handles
   */
  @Tag(5460)
  record Shortage(String queue, int origin, int onward, List<String> stranded, List<Need> needs)
      implements DispatchMessage {
    public Shortage withOnward(int peers) {
      return new Shortage(queue, origin, peers, stranded, needs);
    }
  }

  /**
   * Some types that have too few workers: {@code supply} for every thousand shards that feed them.
   *
   * @param pool a hash of the types that their workers list, and of whether those poll
   */
  record Need(int pool, List<String> types, int supply) {}

  /**
   * What dispatchers have found out about a queue's types, on its way up or down their tree.
   *
   * @param strikes how many overdue jobs in a row each has had; 0 for one that is on time again
   */
  @Tag(5461)
  record Findings(
      String queue, boolean goesUp, Map<String, Integer> strikes, List<PoolLimit> limits)
      implements DispatchMessage {}

  /**
   * The dispatcher on {@code node} holds a pool's slowed types to this share of its slots (or,
   * while it only tries, of those that they held), and any with a higher ID is to do the same.
   *
   * @param overloaded whether that has been found to complete more, as opposed to being tried
   */
  record PoolLimit(int pool, int node, double share, boolean overloaded) {}

  /** The sender has jobs, and has only just started. This one is sent once. */
  @Tag(186)
  record Restarted(String queue) implements DispatchMessage {}

  @Tag(811)
  record BriefingWanted(String queue) implements DispatchMessage {
    @Override
    public boolean isAdvisory() {
      return true;
    }
  }

  /**
   * All the types that have strikes, for a dispatcher that has not run them lately. Those {@code
   * withoutHabit} were never seen to be quicker, and may only be long.
   */
  @Tag(812)
  record Briefing(String queue, Map<String, Integer> strikes, List<String> withoutHabit)
      implements DispatchMessage {
    @Override
    public boolean isAdvisory() {
      return true;
    }
  }

  /** These pollers' leases have expired at the sender. May a job from the receiver be to blame? */
  @Tag(491)
  record PollersLost(List<LostLease> leases) implements DispatchMessage {
    @Override
    public boolean isAdvisory() {
      return true;
    }
  }

  /** Its times count back from the message's. {@code poller} is a {@link WorkerTag#process}. */
  record LostLease(
      long id,
      long poller,
      String queue,
      JobKey job,
      long startedNanosAgo,
      long lostNanosAgo,
      long lengthMillis) {}

  /** Answers a {@link PollersLost}, by the leases' IDs. */
  @Tag(492)
  record LossesJudged(Map<Long, Loss> losses) implements DispatchMessage {
    @Override
    public boolean isAdvisory() {
      return true;
    }
  }

  /** Whose fault an expired lease may be. */
  enum Loss {
    OWN,
    SHARED,
    NOT_YET_KNOWN
  }
}
