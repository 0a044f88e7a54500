package io.tidewater.log.store.entry;

import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.SqsMessage;
import io.tidewater.protocol.batch.BatchHandle;
import io.tidewater.protocol.batch.PartEnd;
import io.tidewater.protocol.batch.PartId;
import io.tidewater.protocol.wire.Extension;
import io.tidewater.protocol.wire.Tag;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * What a shard keeps beside its jobs. Each is a blind write, and most are rows of a {@link
 * ShardTable}.
 */
public sealed interface Note
    permits Allowance,
        Changes.Mark,
        Changes.OutcomeBlock,
        Changes.Holders,
        Fence,
        Note.BulkCall,
        Note.TimePassed,
        Note.RangeEnd,
        Note.Successor,
        Note.Reach,
        Note.OfCancels,
        Note.SqsSend,
        Note.Ended,
        Note.Kept,
        Note.RestoredPart,
        Note.TurnsShared,
        Note.Imported,
        Note.Used,
        Note.BackupHold,
        Note.EndsHeld,
        Note.EndsOwed,
        Note.Recovered,
        Note.FollowedUp,
        Note.UnrecordedEnds,
        Note.Standby,
        Mirrored,
        Note.Numbered {
  /** What of a table's row must outlive its shard, as records that another can import. */
  default List<JobView> asRecords() {
    return List.of();
  }

  /**
   * How far the tries under one name of a bulk call have got.
   *
   * @param latestTry those with lower numbers are turned away
   * @param step the number of the first try of the step that {@code jobs} counts
   * @param toMillis no try touches a job from this time on
   */
  @Tag(472)
  record BulkCall(long call, long latestTry, long step, int jobs, long toMillis) implements Note {
    public BulkCall and(BulkCall other) {
      BulkCall later =
          step > other.step || (step == other.step && jobs > other.jobs) ? this : other;
      return new BulkCall(
          call,
          Math.max(latestTry, other.latestTry),
          later.step,
          later.jobs,
          Math.min(toMillis, other.toMillis));
    }
  }

  /**
   * The queue had a job then, which the map has yet to record. 0 withdraws it. From cluster format
   * 6.
   */
  @Tag(1603)
  record Used(String queue, long atMillis) implements Note {}

  /**
   * A backup has yet to read the records from one number to below another, as they were at its cut.
   * An end of 0 withdraws it. From cluster format 8.
   *
   * @param noJobBytes what the shard had at the cut in records that are no jobs
   */
  @Tag(7206)
  record BackupHold(
      long cut, long fromSequence, long belowSequence, long untilMillis, long noJobBytes)
      implements Note {
    public static BackupHold none(long cut) {
      return new BackupHold(cut, 0, 0, 0, 0);
    }

    public boolean exists() {
      return belowSequence > 0;
    }

    public boolean covers(long sequence) {
      return sequence >= fromSequence && sequence < belowSequence;
    }
  }

  /**
   * Release 0.5.0 is taking a backup, for which the ends of the parts below this number stay. A
   * time of 0 withdraws it.
   */
  @Tag(5604)
  record EndsHeld(long backup, long belowSequence, long untilMillis) implements Note {
    public static EndsHeld none(long backup) {
      return new EndsHeld(backup, 0, 0);
    }
  }

  /** Parts that one entry has completed, until their batches confirm that. With none, they have. */
  @Tag(5605)
  record EndsOwed(long number, List<Parts> batches) implements Note {
    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    public record Parts(BatchHandle batch, long[] parts) {
      /** The parts' own names are gone, and a debt needs none. */
      public List<Job> asJobs() {
        return LongStream.of(parts)
            .mapToObj(number -> PartId.bareJobOf(batch, (int) number))
            .toList();
      }
    }

    public static EndsOwed none(long number) {
      return new EndsOwed(number, List.of());
    }

    @Override
    public List<JobView> asRecords() {
      return batches.stream()
          .flatMap(each -> each.asJobs().stream())
          .map(part ->
              JobView.ofDebt(new JobKey(JobKey.hashOf(part.id()), 0), part, PartEnd.COMPLETED))
          .toList();
    }
  }

  /**
   * The cluster's latest recovery, after which older final jobs call their parts. From cluster
   * format 8.
   *
   * @param epoch the last of that shard's which is accounted for
   * @param atMillis of a promotion or an accepted loss; 0 if there was none
   * @param lossAtMillis of an accepted loss, on any shard
   */
  @Tag(7306)
  record Recovered(int shard, long epoch, long atMillis, long lossAtMillis) implements Note {
    public static final Recovered NEVER = new Recovered(0, 0, 0, 0);
  }

  /** Each lease that has made follow-ups, and after it their digest. */
  @Tag(6050)
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  record FollowedUp(long[] leasesAndDigests) implements Note {}

  /** Until then, jobs of the queues with this hash may have ended and left no record. */
  @Tag(6051)
  record UnrecordedEnds(int queueHash, long untilMillis) implements Note {}

  /**
   * A standby cluster copies this shard.
   *
   * @param untilMillis it is forgotten if it is silent until then; 0 withdraws it
   * @param snapshotAtMillis it has no snapshot that is later; 0 if it has none
   */
  @Tag(6204)
  record Standby(long cluster, long untilMillis, long snapshotAtMillis) implements Note {
    public static Standby none(long standby) {
      return new Standby(standby, 0, 0);
    }
  }

  /** A bulk change counts on no job getting an earlier time from now on. */
  @Tag(473)
  record TimePassed(long millis) implements Note {}

  /**
   * The numbers of the records that a bulk change, or any with one bound, may still touch. From
   * cluster format 6.
   *
   * @param lastHash where the shard's range ended then
   */
  @Tag(1300)
  record Reach(long name, long lastHash, long fromSequence, long belowSequence) implements Note {
    public boolean covers(JobRef job) {
      return job.sequence() >= fromSequence && job.newestSequence() < belowSequence;
    }
  }

  /**
   * Lets whoever has only part of a log tell a finish from the removal of a stray, which has a
   * higher hash. From cluster format 6, in each entry that ends a job.
   */
  @Tag(1604)
  record RangeEnd(long lastHash) implements Note {}

  /**
   * This record of the entry carries on for a job that the entry ends, as after a redrive or a
   * move. So {@link LogEntry#abridge} must keep it.
   */
  @Tag(4000)
  record Successor(long sequence) implements Note {}

  /** The rows of the table of cancelled jobs. */
  sealed interface OfCancels extends Note {}

  /** A dispatcher may still start the cancelled job whose hash has these low bits. */
  @Tag(474)
  record Cancelled(long round, long hashBits) implements OfCancels {
    /** An ID that shares them with a cancelled one only waits without need. */
    public static final int HASH_BITS = 20;

    public static long bitsOf(long hash) {
      return hash & ((1L << HASH_BITS) - 1);
    }
  }

  /** No dispatcher can start a job that was cancelled in a round below this. */
  @Tag(475)
  record CancelsDropped(long belowRound) implements OfCancels {}

  /**
   * The SQS call with this random number saved the job with this sequence number. A duplicate has a
   * number that no job has.
   *
   * @param answer for a message with a deduplication ID. From cluster format 6
   */
  @Tag(476)
  record SqsSend(long sequence, long call, @Extension(1620) SqsMessage.@Nullable Name answer)
      implements Note {}

  /**
   * Every {@linkplain io.tidewater.protocol.Job#sequence job with an order key} has a lower one.
   */
  @Tag(700)
  record Numbered(long belowSequence) implements Note {}

  /**
   * The queues in which a key may ever have had several turns at once. Each has one of 64 bits, and
   * one that shares a set bit only has its turns checked without need.
   */
  @Tag(880)
  record TurnsShared(long queueBits) implements Note {}

  /** A split's child has its parent's jobs as of this index of the parent's log, or later. */
  @Tag(5552)
  record Imported(long parentIndex) implements Note {}

  /** Release 0.4.0 noted a restore's progress so. It is read, and ignored. */
  @Tag(1200)
  record RestoredPart(
      long part,
      long sender,
      long lastHash,
      long firstSerial,
      long lastSerial,
      long sinceMillis,
      @Extension(value = 3101, advisory = true) long @Nullable [] joined)
      implements Note {}

  /**
   * The next records of finished jobs, in order. No later one has a number below {@code below}.
   *
   * @param hidden present if these pass over records that may have hidden earlier ones
   */
  @Tag(851)
  record Ended(List<Finished> records, long below, @Extension(4600) @Nullable Hidden hidden)
      implements Note {
    public Ended(List<Finished> records, long below) {
      this(records, below, null);
    }
  }

  /** Some replica may show a record of the queue until then, even if this one has dropped all. */
  @Tag(4600)
  record Kept(String queue, long untilMillis) implements Note {}
}
