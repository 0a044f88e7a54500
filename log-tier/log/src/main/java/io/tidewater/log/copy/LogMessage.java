package io.tidewater.log.copy;

import io.tidewater.consensus.Checkpoint;
import io.tidewater.log.store.entry.Changes;
import io.tidewater.log.store.entry.Finished;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.entry.Note;
import io.tidewater.log.store.finished.Screening;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.protocol.wire.Extension;
import io.tidewater.protocol.wire.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What replicas exchange outside the log. Every request may be repeated, and any may go unanswered.
 */
public sealed interface LogMessage extends Message {
  /** The shard that is to receive it. */
  int shard();

  @Override
  default Traffic traffic() {
    return Traffic.BULK;
  }

  /**
   * Asks a shard's leader how its jobs stand from a number on.
   *
   * @param asker the same shard in catch-up; the child in a split
   * @param haveBelow the asker has every job below this that it needs
   * @param sinceIndex the asker has every status up to this log index
   * @param wantJobs false if the asker has no room, and only wants to hear what has finished
   * @param firstHash jobs with lower hashes are left out
   * @param giveAway the child is nearly level, so the parent should stop serving its hashes
   * @param scale the page may be so many times the usual size
   * @param window so many pages may be on their way, counting this one
   * @param finishedBelow the asker needs no record of a finished job below this; null for 0
   * @param screening that of the last page
   * @param check if present, the page was asked for before, and only a {@link PagesSent} is wanted
   */
  @Tag(160)
  record PageRequest(
      int shard,
      int asker,
      long id,
      long from,
      long haveBelow,
      long sinceIndex,
      boolean wantJobs,
      long firstHash,
      boolean giveAway,
      int scale,
      @Extension(value = 601, advisory = true) @Nullable Integer window,
      @Extension(858) @Nullable Long finishedBelow,
      @Extension(value = 1114, advisory = true) @Nullable Long check,
      @Extension(4950) @Nullable Screening screening)
      implements LogMessage {
    PageRequest asCheck(long number) {
      return new PageRequest(
          shard,
          asker,
          id,
          from,
          haveBelow,
          sinceIndex,
          wantJobs,
          firstHash,
          giveAway,
          scale,
          window,
          finishedBelow,
          number,
          screening);
    }

    PageRequest startingAt(long first) {
      return new PageRequest(
          shard,
          asker,
          id,
          first,
          haveBelow,
          sinceIndex,
          wantJobs,
          firstHash,
          giveAway,
          scale,
          window,
          finishedBelow,
          check,
          screening);
    }
  }

  /**
   * The jobs numbered from {@code from} and below {@code to}, each as of some moment from {@code
   * place} to {@code newestIndex}.
   *
   * @param end the number of the source's next job
   * @param present a bitmap of those that exist, counted from {@code from}
   * @param records those that the asker lacks
   * @param range the source's hashes at {@code place}
   * @param ending the rows of the source's tables, only with the page that reaches its last job
   * @param notes the SQS sends of the numbers that the asker lacks. Records of finished jobs come
   *     after the last job, and before the ending
   */
  @Tag(161)
  record Page(
      int shard,
      long id,
      long from,
      long to,
      long end,
      Checkpoint place,
      long newestIndex,
      byte[] present,
      List<byte[]> records,
      List<JobRef> statuses,
      Changes.@Nullable Range range,
      @Nullable List<Note> ending,
      List<Note> notes,
      @Extension(4951) @Nullable Screening screening)
      implements LogMessage {}

  /** Queues behind the pages that were sent, so one that has not come by then is lost. */
  @Tag(1111)
  record PagesSent(int shard, long id, long check) implements LogMessage {
    @Override
    public boolean isAdvisory() {
      return true;
    }
  }

  /** Asks any replica for records that are damaged here. */
  @Tag(162)
  record Fetch(int shard, long[] sequences) implements LogMessage {}

  /**
   * Answers a {@link Fetch}.
   *
   * @param lacking those that the sender is sure it cannot supply
   * @param unapplied records out of its log, where a deposed leader may have left other jobs under
   *     those numbers
   */
  @Tag(163)
  record Fetched(
      int shard,
      List<byte[]> records,
      @Extension(value = 200, advisory = true) long @Nullable [] lacking,
      @Extension(value = 452, advisory = true) @Nullable List<byte[]> unapplied)
      implements LogMessage {}

  /** Asks one replica for records that the asker has put off, in ascending order. */
  @Tag(5300)
  record FetchOwed(int shard, long id, long[] sequences) implements LogMessage {}

  /** Answers that, with all the wanted records up to a number that the sender could read. */
  @Tag(5301)
  record OwedFetched(int shard, long id, List<byte[]> records, long through)
      implements LogMessage {}

  /** Asks any replica for its records of finished jobs from a number on. */
  @Tag(164)
  record FetchFinished(int shard, long from) implements LogMessage {
    @Override
    public boolean isAdvisory() {
      return true;
    }
  }

  /**
   * Answers that.
   *
   * @param hasGaps the sender has lost or dropped some since it started
   * @param lastHash a split's child has taken the records with higher hashes
   */
  @Tag(165)
  record FinishedFetched(
      int shard, long from, List<Finished> records, long below, boolean hasGaps, long lastHash)
      implements LogMessage {
    @Override
    public boolean isAdvisory() {
      return true;
    }
  }

  /**
   * Asks a shard's leader whether a loss was accepted since the last term of a replica that is set
   * aside or has left.
   *
   * @param leaving if not null, there is no answer while the group counts on the asker's vote
   */
  @Tag(221)
  record LossQuery(
      int shard,
      long id,
      long term,
      @Extension(value = 140, advisory = true) @Nullable Boolean leaving)
      implements LogMessage {}

  /**
   * Asks a node which of these records had finished, by those of its set-aside files whose log ends
   * in this term. With no records, it asks only for the last such term of that epoch.
   */
  @Tag(225)
  record FinishQuery(int shard, long id, long term, long[] sequences) implements LogMessage {
    @Override
    public boolean isAdvisory() {
      return true;
    }
  }

  /**
   * Answers that.
   *
   * @param lastTerm 0 if it has no files
   * @param lastHash a split had taken the jobs with higher hashes
   * @param finished null while it is reading the files
   */
  @Tag(226)
  record FinishAnswer(int shard, long id, long lastTerm, long lastHash, long @Nullable [] finished)
      implements LogMessage {
    @Override
    public boolean isAdvisory() {
      return true;
    }
  }

  /** Jobs out of a set-aside replica. */
  @Tag(222)
  record Salvaged(int shard, ShardRequest.Restore request) implements LogMessage {}

  /** Answers for the node that salvages, whether or not it still has a replica. */
  sealed interface ToSalvage {
    long id();
  }

  /** With no loss, the leader has every job. */
  @Tag(223)
  record LossAnswer(int shard, long id, boolean lossAccepted) implements LogMessage, ToSalvage {}

  /** How many of the first jobs are saved. With none, {@code leader} may name whom to try. */
  @Tag(224)
  record Restored(int shard, long id, int count, int leader) implements LogMessage, ToSalvage {}
}
