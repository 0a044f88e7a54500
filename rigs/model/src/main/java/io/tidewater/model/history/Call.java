package io.tidewater.model.history;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a caller asks of a cluster. A number of milliseconds that is null is left out. */
public sealed interface Call {
  /** Answered by {@link Answer.Saved} or {@link Answer.Duplicate}. */
  record Enqueue(
      Name name,
      String type,
      String payload,
      long delayMillis,
      @Nullable Long expiresInMillis,
      boolean runAgain,
      Standing standing)
      implements Call {}

  /**
   * Answered by {@link Answer.Offers}.
   *
   * @param type null for all
   */
  record Poll(
      String queue,
      @Nullable String type,
      int max,
      long waitMillis,
      @Nullable Long leaseMillis,
      @Nullable String worker,
      Taker taker)
      implements Call {}

  /** Answered by {@link Answer.Ok} or {@link Answer.Stale}. The text is an error, or a result. */
  record Report(Answer.Offer offer, Action action, @Nullable Long millis, String text)
      implements Call {}

  /**
   * As an SQS redrive policy does, completes a job and adds a copy to a queue. Answered as a report
   * is.
   *
   * @param copy what the door calls the copy from then on, whatever ID it gets
   */
  record Forward(Answer.Offer offer, Name copy) implements Call {
    public Report completion() {
      return new Report(offer, Action.COMPLETE, null, "");
    }
  }

  /** Answered by {@link Answer.Jobs}, with at most one. */
  record LookUp(Name name, long waitMillis) implements Call {}

  /** Answered by {@link Answer.Count}, of 0 or 1. */
  record Cancel(Name name, @Nullable String key) implements Call {}

  /** Answered by {@link Answer.Count}. */
  record Bulk(Sweep sweep, Filter filter, boolean dryRun) implements Call {}

  /** All pages of the dead letters, or of the jobs that wait. Answered by {@link Answer.Jobs}. */
  record Listing(boolean dead, Filter filter) implements Call {}

  /** One figure of a type's statistics. Answered by {@link Answer.Count}. */
  record Statistic(String queue, String type, Figure figure) implements Call {}

  /** SQS's {@code GetQueueUrl}. Answered by {@link Answer.Count}, of 0 or 1. */
  record FindQueue(String queue) implements Call {}

  /** Sets one field of a policy, or clears it. Answered by {@link Answer.Ok}. */
  record SetPolicy(
      String queue, String type, Field field, @Nullable List<Long> value, String sharedLimit)
      implements Call {}

  /** Defines the shared limit of the queue with that name. Answered by {@link Answer.Ok}. */
  record SetLimit(String name, int concurrency) implements Call {}

  /** Answered by {@link Answer.Ok} once the cluster is whole again. */
  record Disturb(Upset upset) implements Call {}

  /** From now on each read of a disk takes about this long. Answered by {@link Answer.Ok}. */
  record SlowReads(long millis) implements Call {}

  /** Null matches all. The times are from inclusive and to exclusive. */
  record Filter(
      @Nullable String queue,
      @Nullable String type,
      @Nullable String tenant,
      @Nullable List<String> keys,
      long fromMillis,
      long toMillis) {}

  /** Who takes a job. */
  enum Taker {
    POLLER,
    /** SQS's {@code ReceiveMessage}. */
    RECEIVER,
    /** A client's worker, which takes one job and renews its lease. A report ends its handler. */
    WORKER
  }

  /** {@code BURY} is a permanent failure, and a {@code RELEASE} with a time is a snooze. */
  enum Action {
    COMPLETE,
    FAIL,
    BURY,
    EXTEND,
    RELEASE
  }

  enum Sweep {
    PURGE,
    RETRY_NOW,
    REDRIVE,
    DELETE_DEAD
  }

  enum Figure {
    UNFINISHED,
    DEAD
  }

  /** Each has one number, but for the list of {@code RETRY}. A flag is 1 or 0. */
  enum Field {
    RETRY,
    LEASE,
    REMEMBER,
    EXPIRES,
    PAUSED,
    CONCURRENCY,
    KEY_CONCURRENCY,
    KEEP_DEAD,
    KEEP_FINISHED,
    RATE,
    /** A flag: the type names the shared limit. */
    LIMIT
  }

  /** The steps that must change nothing. */
  enum Upset {
    /** Jobs leave memory for the disk. */
    SPILL,
    /** Each node in turn stops gracefully and comes back. */
    RESTART,
    /** One node is killed, and comes back after the others have taken over. */
    FAILOVER,
    /** All nodes lose power at once. */
    POWER_CUT,
    SPLIT,
    MOVE,
    /** A backup is restored into a new cluster, which takes the place of the old. */
    RESTORE,
    /** A backup is taken, and kept for a merge. */
    BACKUP,
    /** As a restore, which then merges the kept backup, and deletes the letters that this adds. */
    MERGE,
    /** In a cluster of one copy, every node gives up its index, and that loss is accepted. */
    SALVAGE,
    /** Most copies are lost once the last has caught up, and that is accepted. One may turn up. */
    ACCEPT_LOSS,
    /** Any of the simulator's faults, such as partitions, pauses and lost disks. */
    STORM,
    /** No fault, but the machine may be too busy to keep any deadline. */
    BUSY,
    /** No fault, but other queues' jobs may fill the disks. */
    CROWDING,
    /** No fault, but a node has dropped records of finished jobs for want of room. */
    DROPPING;

    public boolean losesDispatcher() {
      return this == FAILOVER
          || this == POWER_CUT
          || this == ACCEPT_LOSS
          || this == STORM
          || savesJobsAnew();
    }

    /** Jobs get new keys, so their leases are void. */
    public boolean savesJobsAnew() {
      return replacesCluster() || this == SALVAGE;
    }

    /** Its clients go with it. */
    public boolean replacesCluster() {
      return this == RESTORE || this == MERGE;
    }
  }
}
