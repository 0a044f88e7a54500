package io.tidewater.protocol.message;

import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.LastRun;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Priority;
import io.tidewater.protocol.Revision;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.wire.Extension;
import io.tidewater.protocol.wire.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The conversation between a shard's relay and a dispatcher. One serves all their queues.
 *
 * <p>The relay opens a round. Within a round each side numbers its messages from 1 and sends one at
 * least every {@link #HEARTBEAT_MILLIS}. A repeated number is ignored. A gap, or a silence of
 * {@link #SILENCE_MILLIS}, ends the round: the dispatcher stops offering the shard's jobs and asks
 * for a new one, whose opening reconciles both sides. Rounds only grow, across leaders too, so a
 * dispatcher ignores a lower one.
 *
 * <p>The dispatcher starts the shard's jobs only while it has a <em>start lease</em>. All that it
 * sends asks for a {@link Renewal}, and all that the relay feeds says when the lease ends. Without
 * one it returns what is buffered and pulls nothing, but the round and its running jobs go on. The
 * shard passes on a silent dispatcher's jobs only once that lease is over.
 *
 * <p>Jobs are sent unasked, against credit, unless their type is held or has a backlog older than
 * {@link #OLD_MILLIS}. The others are said to wait, and are pulled.
 *
 * <p>Holds, pulls and what is said to wait are for one {@linkplain TypeName lane} of a type.
 *
 * <p>Either side may have more types than memory. The relay says once that a type has jobs waiting.
 * From then on it is for the dispatcher to pull them or, if it has kept no note of the type, to ask
 * for a {@link ListTypes list} when it has a worker and room.
 */
public sealed interface RelayMessage extends Message {
  long HEARTBEAT_MILLIS = 100;
  long SILENCE_MILLIS = 600;

  /**
   * The term of a start lease, and so the wait for a lost dispatcher's jobs. It outlasts a silence
   * by a heartbeat in each direction.
   */
  long START_LEASE_MILLIS = SILENCE_MILLIS + 2 * HEARTBEAT_MILLIS;

  /** Older than a failover would leave the jobs of a healthy type. */
  long OLD_MILLIS = 2_500;

  /** A relay names so many old backlogs, and then no more until it has heard from a dispatcher. */
  int BACKLOGS_AT_ONCE = 256;

  /** A leader's rounds count up from here. */
  static long firstRoundOf(long term) {
    return term << Integer.SIZE;
  }

  static long termOf(long round) {
    return round >>> Integer.SIZE;
  }

  @Override
  default Traffic traffic() {
    return Traffic.RELAY;
  }

  /** From a relay. */
  sealed interface ToDispatcher extends RelayMessage {}

  /** From a dispatcher. */
  sealed interface ToRelay extends RelayMessage {}

  /** Within one session. */
  sealed interface FromShard extends ToDispatcher {
    int shard();

    long round();
  }

  /** Within one session. */
  sealed interface ToShard extends ToRelay {
    int shard();
  }

  /**
   * Starts a round with no credit, no pulls, no type held and none known to be waiting. A
   * dispatcher that knows another epoch first forgets every job, lease and report of it.
   */
  @Tag(100)
  record Open(int shard, long epoch, long round) implements FromShard {}

  /**
   * Names every job that is buffered, leased or has an unsettled report. The first demand then
   * repeats those reports. A repeated {@link Open} of the present round is ignored.
   *
   * @param mapVersion that of the dispatcher's map
   * @param lastLeaseId leases with higher numbers begin in this round
   */
  @Tag(101)
  record Opened(
      int shard, long round, Renewal renewal, List<Held> held, long mapVersion, long lastLeaseId)
      implements ToShard {}

  /** The dispatcher is not in this round, or lost track of it. */
  @Tag(102)
  record Reopen(int shard, long round) implements ToShard {}

  /**
   * The dispatcher has leases from this round, and has long heard nothing. A leader that has no
   * session with it answers with a {@link Close}.
   */
  @Tag(4100)
  record Inquiry(int shard, long round) implements ToRelay {}

  /** The dispatcher may forget the conversation, with any jobs and leases that it has from it. */
  @Tag(103)
  record Close(int shard, long round) implements FromShard {}

  /**
   * Its parts apply in this order.
   *
   * @param startsUntilMillis the end of the start lease, on the dispatcher's clock
   * @param dropped jobs to forget, leases included
   * @param fresh young jobs sent against credit, each costing its {@link Job#weightBytes}
   * @param replaced jobs that have a newer payload or have been removed. Each is to be returned or,
   *     if it has started, to have its lease recorded
   * @param emptied types that were waiting, and whose jobs have gone without a pull
   * @param waiting types that have due jobs in the log; said once, until a pull leaves no more or
   *     much older ones turn up
   * @param relist jobs may wait that no {@code waiting} of this round will name
   * @param recall a queue is moving: return what is buffered, and see the leases out
   * @param foreign takes the place of the round's last such list
   */
  @Tag(104)
  record Feed(
      int shard,
      long round,
      long number,
      long startsUntilMillis,
      List<Verdict> verdicts,
      long[] dropped,
      List<Relayed> fresh,
      List<Pulled> pulled,
      List<Long> replaced,
      List<TypeName> emptied,
      List<Waiting> waiting,
      List<Listed> listed,
      boolean relist,
      boolean recall,
      @Extension(value = 495, advisory = true) @Nullable List<ForeignLeases> foreign)
      implements FromShard {
    public static Feed of(RelayBeat beat) {
      return new Feed(
          beat.shard,
          beat.round,
          beat.number,
          beat.startsUntilMillis,
          List.of(),
          new long[0],
          List.of(),
          List.of(),
          List.of(),
          List.of(),
          List.of(),
          List.of(),
          false,
          false,
          null);
    }
  }

  /**
   * Its parts apply in this order.
   *
   * @param creditBytes more credit for fresh jobs
   * @param holds types whose fresh jobs are to stay in the log. A pull that comes without one ends
   *     the hold
   * @param returned jobs dropped from the buffer unstarted
   * @param feedsTaken the number of the last feed, in a round's first demand and after each drop
   * @param mapVersion that of the dispatcher's map, if it has changed
   */
  @Tag(105)
  record Demand(
      int shard,
      long round,
      long number,
      Renewal renewal,
      long creditBytes,
      List<TypeName> holds,
      long[] returned,
      List<Report> reports,
      List<Pull> pulls,
      List<ListTypes> lists,
      @Extension(value = 152, advisory = true) @Nullable Long feedsTaken,
      @Extension(value = 494, advisory = true) @Nullable Long mapVersion)
      implements ToShard {
    public static Demand of(DispatcherBeat beat) {
      return new Demand(
          beat.shard,
          beat.round,
          beat.number,
          beat.renewal,
          0,
          List.of(),
          new long[0],
          List.of(),
          List.of(),
          List.of(),
          null,
          null);
    }
  }

  /** Stands for an empty {@link Feed} in each open session between two nodes. */
  @Tag(108)
  record RelayHeartbeat(List<RelayBeat> beats) implements ToDispatcher {}

  /** Stands for an empty {@link Demand} in each open session between two nodes. */
  @Tag(109)
  record DispatcherHeartbeat(List<DispatcherBeat> beats) implements ToRelay {}

  record RelayBeat(int shard, long round, long number, long startsUntilMillis) {}

  record DispatcherBeat(int shard, long round, long number, Renewal renewal) {}

  /**
   * Asks for a start lease.
   *
   * @param sentAtMillis on the dispatcher's monotonic clock
   * @param late the last one was over when it arrived
   */
  record Renewal(long sentAtMillis, boolean late) {}

  /**
   * An outcome that a worker took to the shard, for a job that this dispatcher holds. It is not
   * numbered, and is ignored outside its round.
   */
  @Tag(106)
  record Referral(int shard, long round, long id, Outcome outcome) implements FromShard {}

  /**
   * The referred outcome is durable ({@code OK}), or the dispatcher has no trace of its lease and
   * so will never report on it ({@code ELSEWHERE}), or it must be asked again ({@code UNKNOWN}).
   */
  @Tag(107)
  record Ruling(int shard, long round, long id, Outcome.Status status) implements ToShard {}

  record Held(long sequence, TypeName name) {}

  /**
   * {@code attempts} have been charged, and {@code sharedLosses} more leases were lost along with
   * others of their worker. {@code dueAtMillis} is when it last fell due. Its expiry counts from
   * then, or from {@code expiresFromMillis} if that is given. One that {@code hasReturned} was
   * given up or lost, and has waited in line already.
   */
  record Relayed(
      JobKey key,
      int attempts,
      int sharedLosses,
      long dueAtMillis,
      Job job,
      @Extension(93) @Nullable Long expiresFromMillis,
      @Extension(value = 831, advisory = true) @Nullable Boolean hasReturned) {
    /** Most workers die of something other than a job, so one loss proves nothing. */
    public static final int LOSSES_OF_A_SUSPECT = 2;

    /** A job that is never seen to fail alone must still run out of attempts in the end. */
    public static final int SHARED_LOSSES_MAX = 8;

    public Relayed(JobKey key, int attempts, int sharedLosses, long dueAtMillis, Job job) {
      this(key, attempts, sharedLosses, dueAtMillis, job, null, null);
    }

    public boolean isSuspect() {
      return sharedLosses >= LOSSES_OF_A_SUSPECT;
    }
  }

  /**
   * Open leases that the dispatcher does not hold, in a queue that it is fed.
   *
   * @param holder the dispatcher that does; 0 if they have outlived theirs
   * @param sinceMillis the oldest has been open since then at least
   */
  record ForeignLeases(TypeName name, int holder, int count, long sinceMillis) {}

  /**
   * A lane has jobs due.
   *
   * @param hasTenants its jobs are taken in turns, and not by age
   * @param returned how many have just come back, to places ahead of those that were sent
   * @param mayBeOlder it has jobs on disk whose age only a read will tell
   */
  record Waiting(
      TypeName name,
      long oldestDueAtMillis,
      @Extension(value = 747, advisory = true) @Nullable Boolean hasTenants,
      @Extension(value = 832, advisory = true) @Nullable Integer returned,
      @Extension(value = 960, advisory = true) @Nullable Boolean mayBeOlder) {
    public static Waiting unread(TypeName name, long nowMillis) {
      return new Waiting(name, nowMillis, null, null, true);
    }
  }

  /**
   * Asks which of a queue's types have jobs due. Gets exactly one {@link Listed}.
   *
   * @param types those to look at; with none, the next {@code count} of all from {@code from}
   */
  record ListTypes(long id, String queue, List<String> types, ListCursor from, int count) {}

  /** A relay lists the types that it has in memory, and then those that are only on disk. */
  record ListCursor(
      boolean onDisk,
      String afterType,
      @Extension(746) @Nullable Priority afterLevel,
      @Extension(6103) @Nullable String afterTenant) {
    public static final ListCursor START = new ListCursor(false, "", null, null);

    public static ListCursor after(TypeName lane, boolean onDisk) {
      return new ListCursor(onDisk, lane.type(), lane.level(), lane.tenant());
    }

    public TypeName lastIn(String queue) {
      return new TypeName(queue, afterType, afterLevel, afterTenant);
    }
  }

  /** {@code next} is null at the end of the list. */
  record Listed(long id, List<Waiting> waiting, @Nullable ListCursor next) {}

  /**
   * Gets exactly one {@link Pulled}. At most one is open for each type. It uses no credit.
   *
   * @param retriesOnly passes over the jobs that have had no attempt, however old they are
   * @param newestToo asks for the newest of those all the same, if it is in memory
   * @param healthy the type has run well beside slow ones, so its jobs are no part of their drain
   */
  record Pull(
      TypeName name,
      int jobsMax,
      int bytesMax,
      boolean retriesOnly,
      @Extension(value = 833, advisory = true) @Nullable Boolean newestToo,
      @Extension(value = 7500, advisory = true) @Nullable Boolean healthy) {
    public Pull(TypeName name, int jobsMax, int bytesMax, boolean retriesOnly) {
      this(name, jobsMax, bytesMax, retriesOnly, null);
    }

    public Pull(
        TypeName name,
        int jobsMax,
        int bytesMax,
        boolean retriesOnly,
        @Nullable Boolean newestToo) {
      this(name, jobsMax, bytesMax, retriesOnly, newestToo, null);
    }

    public Pull ofHealthyType() {
      return new Pull(name, jobsMax, bytesMax, retriesOnly, newestToo, true);
    }
  }

  /**
   * The oldest waiting jobs that fit the pull; possibly none.
   *
   * @param more if true jobs of the type still wait; if false none do, and any hold is over
   * @param fetching they must first be read from disk, and a {@link Waiting} will say when to pull
   * @param nextBytes the weight of the next job where the pull was too small for it; else 0
   * @param hasTenants as in {@link Waiting}
   */
  record Pulled(
      TypeName name,
      List<Relayed> jobs,
      boolean more,
      boolean fetching,
      int nextBytes,
      long oldestDueAtMillis,
      @Extension(value = 748, advisory = true) @Nullable Boolean hasTenants) {}

  /**
   * An outcome for the shard to record. The shard works out retries and dead letters. {@code
   * EXTEND} records the lease, to end {@code millis} from now; any other action gives the job back.
   *
   * @param sharedLoss the lease expired, but any of its worker's jobs may have been the cause
   * @param losses those with which a suspect's expired lease began, as its record may show fewer
   * @param leaseMillis the length with which an extended lease began
   * @param begun its worker has renewed the lease, or was given the job with no expiry
   * @param run of a completion, for {@code keep_finished_ms}
   * @param revision that which an extended lease has reached, if not its first
   * @param endsAtMillis the lease's end in cluster time, if the dispatcher's peers have confirmed
   *     its clock since the lease began. A leader whose clock agrees need not ask its own peers
   */
  record Report(
      long id,
      Outcome outcome,
      boolean sharedLoss,
      @Extension(value = 150, advisory = true) @Nullable Integer losses,
      @Extension(value = 151, advisory = true) @Nullable Long leaseMillis,
      @Extension(value = 211, advisory = true) @Nullable Boolean begun,
      @Extension(value = 854, advisory = true) @Nullable LastRun run,
      @Extension(4202) @Nullable Revision revision,
      @Extension(5700) @Nullable Long endsAtMillis) {
    public Report(
        long id,
        Outcome outcome,
        boolean sharedLoss,
        @Nullable Integer losses,
        @Nullable Long leaseMillis,
        @Nullable Boolean begun) {
      this(id, outcome, sharedLoss, losses, leaseMillis, begun, null, null, null);
    }
  }

  /** The report is durable ({@code OK}), or had no effect ({@code STALE}). */
  record Verdict(long id, Outcome.Status status) {}
}
