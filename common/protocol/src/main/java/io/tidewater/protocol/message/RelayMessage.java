package io.tidewater.protocol.message;

import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.wire.Tag;
import java.util.List;

/**
 * The conversation between a shard's relay and a dispatcher, about one queue.
 *
 * <p>The relay opens a round. Within a round each side numbers its messages from 1 and sends one at
 * least every {@link #HEARTBEAT_MILLIS}. A repeated number is ignored. A gap, or a silence of
 * {@link #SILENCE_MILLIS}, ends the round: the dispatcher stops offering the shard's jobs and asks
 * for a new one, whose opening reconciles both sides. Rounds only grow, across leaders too, so a
 * dispatcher ignores a lower one.
 */
public sealed interface RelayMessage extends Message {
  long HEARTBEAT_MILLIS = 100;
  long SILENCE_MILLIS = 600;

  /** A leader's rounds count up from here. */
  static long firstRoundOf(long term) {
    return term << Integer.SIZE;
  }

  static long termOf(long round) {
    return round >> Integer.SIZE;
  }

  int shard();

  String queue();

  @Override
  default Traffic traffic() {
    return Traffic.RELAY;
  }

  /** From a relay. */
  sealed interface ToDispatcher extends RelayMessage {}

  /** From a dispatcher. */
  sealed interface ToRelay extends RelayMessage {}

  /**
   * Starts a round with no credit, no pulls, no type held and none known to be waiting. A
   * dispatcher that knows another epoch first forgets every job, lease and report of it.
   */
  @Tag(100)
  record Open(int shard, String queue, long epoch, long round) implements ToDispatcher {}

  /**
   * Names every job that is buffered, leased or has an unsettled report. The first demand then
   * repeats those reports. A repeated {@link Open} of the present round is ignored.
   */
  @Tag(101)
  record Opened(int shard, String queue, long round, List<Held> held) implements ToRelay {}

  /** The dispatcher is not in this round, or lost track of it. */
  @Tag(102)
  record Reopen(int shard, String queue, long round) implements ToRelay {
    /**
     * The dispatcher has no room for the conversation, and holds nothing of it. The round is
     * inverted, so that a relay of the first release ignores this, and asks again all the same.
     */
    public static Reopen later(int shard, String queue, long round) {
      return new Reopen(shard, queue, ~round);
    }

    public boolean putsOff(long theRound) {
      return round == ~theRound;
    }
  }

  /** The dispatcher may forget the conversation, which holds no job. */
  @Tag(103)
  record Close(int shard, String queue, long round) implements ToDispatcher {}

  /**
   * Its parts apply in this order.
   *
   * @param dropped jobs to forget, leases included
   * @param fresh jobs sent against credit, each costing its {@link Job#weightBytes}
   * @param waiting types that have due jobs in the log; said once, until a pull leaves no more
   * @param recall the queue is moving: return what is buffered, and see the leases out
   */
  @Tag(104)
  record Feed(
      int shard,
      String queue,
      long round,
      long number,
      List<Verdict> verdicts,
      long[] dropped,
      List<Relayed> fresh,
      List<Pulled> pulled,
      List<Waiting> waiting,
      boolean recall)
      implements ToDispatcher {}

  /**
   * Its parts apply in this order.
   *
   * @param creditBytes more credit for fresh jobs
   * @param holds types whose fresh jobs are to stay in the log. A pull that comes without one ends
   *     the hold
   * @param returned jobs dropped from the buffer unstarted
   */
  @Tag(105)
  record Demand(
      int shard,
      String queue,
      long round,
      long number,
      long creditBytes,
      List<String> holds,
      long[] returned,
      List<Report> reports,
      List<Pull> pulls)
      implements ToRelay {}

  /**
   * An outcome that a worker took to the shard, for a job that this dispatcher holds. It is not
   * numbered, and is ignored outside its round.
   */
  @Tag(106)
  record Referral(int shard, String queue, long round, long id, Outcome outcome)
      implements ToDispatcher {}

  /**
   * The referred outcome is durable ({@code OK}), or the dispatcher has no trace of its lease and
   * so will never report on it ({@code ELSEWHERE}), or it must be asked again ({@code UNKNOWN}).
   */
  @Tag(107)
  record Ruling(int shard, String queue, long round, long id, Outcome.Status status)
      implements ToRelay {}

  record Held(long sequence, String type) {}

  /**
   * {@code attempts} have been charged, and {@code sharedLosses} more leases were lost along with
   * others of their worker. {@code dueAtMillis} is when it last fell due.
   */
  record Relayed(JobKey key, int attempts, int sharedLosses, long dueAtMillis, Job job) {
    /** Most workers die of something other than a job, so one loss proves nothing. */
    public static final int LOSSES_TO_RUN_ALONE = 2;

    public boolean runsAlone() {
      return sharedLosses >= LOSSES_TO_RUN_ALONE;
    }
  }

  record Waiting(String type, long oldestDueAtMillis) {}

  /** Gets exactly one {@link Pulled}. At most one is open for each type. It uses no credit. */
  record Pull(String type, int jobsMax, int bytesMax) {}

  /**
   * The oldest waiting jobs that fit the pull; possibly none.
   *
   * @param more if true jobs of the type still wait; if false none do, and any hold is over
   * @param nextBytes the weight of the next job where the pull was too small for it; else 0
   */
  record Pulled(
      String type, List<Relayed> jobs, boolean more, int nextBytes, long oldestDueAtMillis) {}

  /**
   * An outcome for the shard to record. The shard works out retries and dead letters. {@code
   * EXTEND} records the lease, to end {@code millis} from now; any other action gives the job back.
   *
   * @param sharedLoss the lease expired, but any of its worker's jobs may have been the cause
   */
  record Report(long id, Outcome outcome, boolean sharedLoss) {}

  /** The report is durable ({@code OK}), or had no effect ({@code STALE}). */
  record Verdict(long id, Outcome.Status status) {}
}
