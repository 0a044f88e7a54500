package io.tidewater.chaos.history;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One line of a history. Times are microseconds since 1970 on one process's monotonic clock. A
 * call's {@code start} is taken before it is made, and its {@code end} after the reply.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "event")
public sealed interface Event {
  /** The interface of a call. {@code WORKER} is the Java worker, to which jobs are pushed. */
  enum Via {
    JAVA,
    WORKER,
    HTTP,
    SQS
  }

  /** The reply to an enqueue. SQS says only {@code ACCEPTED}: saved, or a duplicate. */
  enum Answer {
    SAVED,
    DUPLICATE,
    ACCEPTED,
    QUOTA,
    INVALID,
    UNKNOWN;

    public boolean isAccepted() {
      return this == SAVED || this == DUPLICATE || this == ACCEPTED;
    }
  }

  enum Action {
    COMPLETE,
    FAIL,
    FAIL_PERMANENTLY,
    EXTEND,
    RELEASE
  }

  enum Status {
    OK,
    STALE,
    INVALID,
    UNKNOWN
  }

  /**
   * A job as the cluster showed it. Its payload names the one send that it came from. Here and in
   * every event, an ID that several queues use has its queue in front.
   */
  record Copy(String id, String key, long send, long digest) {}

  record Send(
      long send,
      String id,
      String queue,
      Kind kind,
      Via via,
      long delayMillis,
      int bytes,
      long digest,
      long start,
      long end,
      Answer answer,
      String message,
      @Nullable Integer answeringNode)
      implements Event {
    /** Starts the message if the node that was asked over HTTP did not reply at all. */
    public static final String NO_REPLY = "no reply: ";
  }

  /** The cluster's time at some moment of a send, which the cluster wrote into the job. */
  record Stamp(long send, long time) implements Event {}

  /**
   * For a pushed job, {@code start} is its arrival too, and the dispatcher is not known. {@code
   * worker} numbers the processes that poll under a name.
   */
  record Delivery(
      long delivery,
      Copy job,
      int attempt,
      Via via,
      int dispatcher,
      int worker,
      long leaseMillis,
      long start,
      long end)
      implements Event {
    public static final int UNKNOWN_DISPATCHER = 0;
    public static final int UNNAMED = 0;
  }

  /** A look-up showed the job as {@code leased}, which means that its lease is recorded. */
  record SeenLeased(Copy job, long until, long start, long end) implements Event {}

  /**
   * Spans all tries of one outcome. {@code millis} is the new lease, the wait before a retry, or a
   * snooze.
   */
  record Report(long delivery, Action action, long millis, long start, long end, Status status)
      implements Event {}

  /** Recorded only if it was answered. {@code job} is the unfinished one. */
  record LookUp(String id, @Nullable Copy job, long start, long end) implements Event {}

  record Cancel(String id, @Nullable Copy job, boolean answered, long start, long end)
      implements Event {}

  record Redrive(Copy job, boolean answered, long count, long start, long end) implements Event {}

  /** The deletion of one dead letter. */
  record Deletion(Copy job, boolean answered, long time) implements Event {}

  /** {@code atEnd} marks the listing made after the drain. */
  record DeadLetter(Copy job, int attempts, boolean expired, boolean atEnd, long time)
      implements Event {}

  /** From the confirmation of a pause to the call that lifts it. */
  record Paused(String queue, Kind kind, long start, long end) implements Event {}

  /** Holds for these types together, for the whole run. Zero means none. */
  record Limit(String queue, List<Kind> kinds, int concurrency, int ratePerSecond)
      implements Event {}

  /** A schedule stood for at least this span. */
  record Scheduled(long everyMillis, long start, long end) implements Event {
    public LongStream ticks() {
      long period = 1_000 * everyMillis;
      return LongStream.rangeClosed(start / period + 1, end / period).map(count -> count * period);
    }
  }

  /** A worker got the job of the schedule's tick at {@code due}. */
  record Tick(long due, String key, long time) implements Event {}

  /** The jobs that a backup of this span gave a new cluster. */
  record Restored(List<Copy> jobs, long start, long end) implements Event {}

  /** A whole listing of a paused type's waiting jobs, by the sends that their payloads name. */
  record Listed(String queue, Kind kind, List<Long> sends, long start, long end) implements Event {}

  /** SQS accepted a message, for a queue that moves it to another after so many receives. */
  record Undeliverable(long message, int receivesMax, long time) implements Event {}

  /** A receive of such a message, from its own queue or from the one that it was moved to. */
  record Received(long message, boolean moved, int count, boolean intact, long time)
      implements Event {}

  /** {@code mayBePaused} if it is of a type that is paused now and then. */
  record KeyedSend(
      long send,
      String queue,
      String key,
      int concurrency,
      boolean mayBePaused,
      long start,
      long end,
      boolean accepted)
      implements Event {}

  /**
   * A job with an order key was asked for at {@code start}, and held from {@code end} until {@code
   * reportedAt}.
   *
   * @param intact whether its key, tenant and priority were as sent
   * @param finishes whether the outcome was one that ends the job
   */
  record KeyedRun(
      long send,
      long sequence,
      boolean intact,
      Via via,
      long start,
      long end,
      long reportedAt,
      boolean finishes)
      implements Event {}

  /** From then on, the job may have been cancelled. */
  record KeyedCancel(long send, long time) implements Event {}

  /** What statistics that covered every shard said. */
  record Refusing(boolean refusing, long start, long end) implements Event {}

  record Usage(
      int node, long dispatchBytes, long dispatchLimit, long diskBytes, long diskQuota, long time)
      implements Event {}

  /** Lasts until every node is ready again. */
  record Fault(String kind, List<Integer> nodes, long start, long end) implements Event {
    /** Stands for faults from outside whose times are not known. */
    public static final String UNTIMED = "untimed";

    /** The machine kept a node waiting for a processor, or the clients and proxies stood still. */
    public static final String STALL = "stall";

    public static final String GRACEFUL = "restart";
    public static final String DEPOSED = "deposed";
    public static final String UNREACHABLE = "unreachable";
    public static final String RESET = "reset";
    public static final String POWER = "power";
    public static final String FULL_DISK = "full-disk";
    public static final String CLOCK_JUMP = "clock";
  }

  /** A span in which no majority could know every saved job, so nothing may be confirmed. */
  record Outage(long start, long end) implements Event {}

  /** A broken promise that needs no history, such as a node that exits unasked. */
  record Breach(Promise promise, String text, long time) implements Event {}

  /** How many jobs the cluster still held after the drain; -1 if it did not say. */
  record Drained(long unfinished, long time) implements Event {}
}
