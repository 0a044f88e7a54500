package io.tidewater.log.store.entry;

import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.wire.Extension;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a log entry does besides adding jobs. Every part is a blind write that the leader has
 * already decided, so replaying entries over a state that is newer in places ends in the same
 * state. Checkpoints, catch-up and splits all rest on that.
 *
 * @param nextSequence no later job has a lower number
 */
public record Changes(
    List<JobRef> statuses,
    long[] finished,
    List<Mark> marks,
    List<Holders> holders,
    @Nullable Range range,
    long nextSequence,
    @Extension(60) @Nullable List<OutcomeBlock> outcomes,
    @Extension(106) @Nullable List<Fence> fences,
    @Extension(472) @Nullable List<Note> notes) {
  /** The floor of a mark that stands for an {@link OutcomeBlock}. No sender's is negative. */
  private static final long BLOCK_FLOOR = -1;

  public Changes(
      List<JobRef> statuses,
      long[] finished,
      List<Mark> marks,
      List<Holders> holders,
      @Nullable Range range,
      long nextSequence) {
    this(statuses, finished, marks, holders, range, nextSequence, null, null, null);
  }

  public Changes with(List<OutcomeBlock> blocks) {
    return new Changes(
        statuses,
        finished,
        marks,
        holders,
        range,
        nextSequence,
        blocks.isEmpty() ? null : blocks,
        fences,
        notes);
  }

  public Changes withFences(List<Fence> written) {
    return new Changes(
        statuses,
        finished,
        marks,
        holders,
        range,
        nextSequence,
        outcomes,
        written.isEmpty() ? null : written,
        notes);
  }

  /** With these too. */
  public Changes withNotes(@Nullable List<Note> more) {
    if (more == null || more.isEmpty()) {
      return this;
    }
    List<Note> all = notes == null ? more : Stream.concat(notes.stream(), more.stream()).toList();
    return new Changes(
        statuses, finished, marks, holders, range, nextSequence, outcomes, fences, all);
  }

  public List<Note> notesOrNone() {
    return notes == null ? List.of() : notes;
  }

  /** Visits the marks and the outcomes apart, in whichever form they were stored. */
  public void forEachResendRecord(Consumer<Mark> senders, Consumer<OutcomeBlock> blocks) {
    for (Mark mark : marks) {
      if (mark.floor == BLOCK_FLOOR) {
        blocks.accept(new OutcomeBlock(mark.sender, mark.fence != 0, mark.serials));
      } else {
        senders.accept(mark);
      }
    }
    if (outcomes != null) {
      outcomes.forEach(blocks);
    }
  }

  /** The same changes, after which no job gets a number below the given one. */
  Changes usingUp(long sequencesBelow) {
    return new Changes(
        statuses,
        finished,
        marks,
        holders,
        range,
        Math.max(nextSequence, sequencesBelow),
        outcomes,
        fences,
        notes);
  }

  /**
   * A sender's jobs that this shard has decided, from the lowest serial that it may still resend.
   *
   * @param fence its latest request in which a job was answered without being listed here
   * @param answers for those of the serials that were not answered {@code SAVED}. From format 4.
   * @param trimmed set if the shard has raised the floor for lack of room, so the sender may still
   *     wait below it. From format 6.
   */
  public record Mark(
      long sender,
      long floor,
      long fence,
      long[] serials,
      @Extension(111) @Nullable List<Answer> answers,
      @Extension(1623) @Nullable Boolean trimmed) {
    public Mark(long sender, long floor, long fence, long[] serials) {
      this(sender, floor, fence, serials, null);
    }

    public Mark(
        long sender, long floor, long fence, long[] serials, @Nullable List<Answer> answers) {
      this(sender, floor, fence, serials, answers, null);
    }
  }

  /** What these jobs were told. A duplicate of the job's own queue and type names neither. */
  public record Answer(EnqueueResult result, long[] serials) {}

  /**
   * How some of 65,536 consecutive leases ended.
   *
   * @param hasGaps some were forgotten for lack of memory
   * @param words each has its place in its upper half, and two bits a lease in its lower
   */
  public record OutcomeBlock(long number, boolean hasGaps, long[] words) {}

  /** The dispatchers that may hold jobs: of any queue if the name is empty. */
  public record Holders(String queue, List<Holder> holders) {}

  public record Holder(int node, long epoch) {}

  /**
   * The jobs from this number on were saved after the loss that began this epoch.
   *
   * @param unchecked set until the jobs that had finished in that history have been removed
   */
  public record Resumption(
      long epoch, long sequence, @Extension(4500) @Nullable OldHistory unchecked) {}

  /**
   * Where the surviving replica's history ended at a loss.
   *
   * @param committedBelow the jobs with lower numbers had been committed by then
   */
  public record OldHistory(long lastTerm, long committedBelow) {}

  /**
   * The hashes that a shard serves.
   *
   * @param strays jobs that a split gave away are still here
   * @param ticked goes with the hashes, so that a split hands over both at once
   * @param seal see {@link Seals}
   * @param survivals only as 18101d19 stored them
   * @param damagedInEpoch the last in which a leader had a damaged record, if a loss began it
   * @param purges only as releases up to 0.4.0 stored them
   * @param resumption after the latest accepted loss. From cluster format 5
   */
  public record Range(
      long firstHash,
      long lastHash,
      boolean strays,
      @Extension(85) @Nullable Ticked ticked,
      @Extension(130) @Nullable Long seal,
      @Extension(131) @Nullable List<Survival> survivals,
      @Extension(201) @Nullable Integer calledOffChild,
      @Extension(260) @Nullable List<Purge> purges,
      @Extension(291) @Nullable Long damagedInEpoch,
      @Extension(460) @Nullable Resumption resumption) {
    public boolean contains(long hash) {
      return hash >= firstHash && hash <= lastHash;
    }

    public Range with(Ticked later) {
      return new Range(
          firstHash,
          lastHash,
          strays,
          later,
          seal,
          survivals,
          calledOffChild,
          null,
          damagedInEpoch,
          resumption);
    }

    public Range withDamageIn(long epoch) {
      return new Range(
          firstHash,
          lastHash,
          strays,
          ticked,
          seal,
          survivals,
          calledOffChild,
          null,
          epoch,
          resumption);
    }

    public boolean hasResumedIn(long epoch) {
      return epoch <= (resumption == null ? 0 : resumption.epoch());
    }

    public Range resuming(Resumption latest) {
      return new Range(
          firstHash,
          lastHash,
          strays,
          ticked,
          seal,
          survivals,
          calledOffChild,
          null,
          damagedInEpoch,
          latest);
    }

    public Range withSeal(long drawn) {
      return new Range(
          firstHash,
          lastHash,
          strays,
          ticked,
          drawn,
          survivals,
          calledOffChild,
          null,
          damagedInEpoch,
          resumption);
    }

    /** A shard draws its seal as soon as the cluster has that format. */
    public boolean isInFormatFour() {
      return seal != null;
    }

    public Range endingAt(long last, boolean withStrays) {
      return new Range(
          firstHash,
          last,
          withStrays,
          ticked,
          seal,
          survivals,
          calledOffChild,
          null,
          damagedInEpoch,
          resumption);
    }

    /** That child of a split, and every earlier one, will never get a part of this range. */
    public Range callingOff(int child) {
      return new Range(
          firstHash,
          lastHash,
          strays,
          ticked,
          seal,
          survivals,
          child,
          null,
          damagedInEpoch,
          resumption);
    }

    /** For the child of a split, which has a history of its own. */
    public Range part(long first, long last) {
      return new Range(first, last, false, ticked, seal, survivals, null, null, null, null);
    }
  }

  /**
   * The oldest map by which the shard may be served, and the last tick of each of its schedules
   * that made a job here.
   *
   * @param inDoubtThroughMillis copies that are lost may have made later ticks up to this time.
   *     From cluster format 6
   */
  public record Ticked(
      long mapVersion,
      Map<String, Long> lastMillis,
      @Extension(1840) @Nullable Long inDoubtThroughMillis) {}
}
