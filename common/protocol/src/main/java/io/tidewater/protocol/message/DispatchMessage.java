package io.tidewater.protocol.message;

import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.WorkerTag;
import io.tidewater.protocol.wire.Tag;
import java.util.List;
import java.util.Map;

/** Between dispatchers. Each is repeated while it is true, so any may be lost. */
public sealed interface DispatchMessage extends Message {
  /**
   * To the dispatcher that places the queue's workers: the sender has jobs that wait for some. Long
   * lists are sent in parts.
   *
   * @param stranded the types that none of its workers handles
   */
  @Tag(180)
  record Shortage(String queue, List<String> stranded, List<Need> needs)
      implements DispatchMessage {}

  /** Types that have too few workers: {@code supply} for every thousand shards that feed them. */
  record Need(List<String> types, int supply) {}

  /** Where the receiver's workers are wanted, most urgent first. It also answers a shortage. */
  @Tag(181)
  record Transfers(String queue, List<Transfer> transfers) implements DispatchMessage {}

  /** {@code donors} is how many dispatchers are told of this need. */
  record Transfer(int node, Need need, boolean stranded, int donors) {}

  /**
   * The sender holds the sluggish types of a pool to this share of its slots (or, while it only
   * tries, of those that they held), and a dispatcher with a higher ID is to do the same.
   *
   * @param pool a hash of the types that the pool's workers list, and of whether they poll
   * @param overloaded whether that has been found to complete more, as opposed to being tried
   */
  @Tag(185)
  record Backoff(String queue, int pool, double share, boolean overloaded)
      implements DispatchMessage {}

  /** The sender has jobs, and has only just started. This one is sent once. */
  @Tag(186)
  record Restarted(String queue) implements DispatchMessage {}

  /** How many overdue jobs in a row these types have had; 0 for one that is on time again. */
  @Tag(184)
  record Strikes(String queue, Map<String, Integer> byType) implements DispatchMessage {}

  /** The sender's jobs wait for slots, so what it knows of their types is worth asking for. */
  @Tag(810)
  record BriefingOffered(String queue) implements DispatchMessage {
    @Override
    public boolean isAdvisory() {
      return true;
    }
  }

  @Tag(811)
  record BriefingWanted(String queue) implements DispatchMessage {
    @Override
    public boolean isAdvisory() {
      return true;
    }
  }

  /**
   * All the types that have {@link Strikes}, for a dispatcher that has not run them lately. Those
   * {@code withoutHabit} were never seen to be quicker, and may only be long.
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
