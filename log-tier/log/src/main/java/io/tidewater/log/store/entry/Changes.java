package io.tidewater.log.store.entry;

import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.wire.Extension;
import io.tidewater.protocol.wire.Tag;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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

  /** With no notes yet. */
  public Changes(List<JobRef> statuses, long[] finished, @Nullable Range range, long nextSequence) {
    this(statuses, finished, List.of(), List.of(), range, nextSequence);
  }

  public static Changes ofNotes(List<? extends Note> notes) {
    return new Changes(List.of(), new long[0], null, 0).withNotes(notes);
  }

  /** With these too. Four kinds have components of their own, which earlier releases read. */
  public Changes withNotes(List<? extends Note> more) {
    if (more.isEmpty()) {
      return this;
    }
    List<Mark> allMarks = new ArrayList<>(marks);
    List<Holders> allHolders = new ArrayList<>(holders);
    List<OutcomeBlock> blocks = new ArrayList<>(orNone(outcomes));
    List<Fence> allFences = new ArrayList<>(orNone(fences));
    List<Note> others = new ArrayList<>(orNone(notes));
    for (Note note : more) {
      switch (note) {
        case Mark mark -> allMarks.add(mark);
        case Holders list -> allHolders.add(list);
        case OutcomeBlock block -> blocks.add(block);
        case Fence fence -> allFences.add(fence);
        default -> others.add(note);
      }
    }
    return new Changes(
        statuses,
        finished,
        allMarks,
        allHolders,
        range,
        nextSequence,
        blocks.isEmpty() ? null : blocks,
        allFences.isEmpty() ? null : allFences,
        others.isEmpty() ? null : others);
  }

  /** In whichever component and form they were stored. Those of one kind are in order. */
  public List<Note> allNotes() {
    List<Note> all = new ArrayList<>(marks.size() + 4);
    for (Mark mark : marks) {
      all.add(
          mark.floor == BLOCK_FLOOR
              ? new OutcomeBlock(mark.sender, mark.fence != 0, mark.serials)
              : mark);
    }
    all.addAll(orNone(outcomes));
    all.addAll(orNone(notes));
    all.addAll(holders);
    all.addAll(orNone(fences));
    return all;
  }

  private static <T> List<T> orNone(@Nullable List<T> list) {
    return list == null ? List.of() : list;
  }

  Changes with(List<JobRef> otherStatuses, long otherNextSequence) {
    return new Changes(
        otherStatuses, finished, marks, holders, range, otherNextSequence, outcomes, fences, notes);
  }

  /**
   * A sender's jobs that this shard has decided, from the lowest serial that it may still resend.
   *
   * @param fence its latest request in which a job was answered without being listed here
   * @param answers for those of the serials that were not answered {@code SAVED}. From format 4.
   * @param trimmed set if the shard has raised the floor for lack of room, so the sender may still
   *     wait below it. From format 6.
   */
  @Tag(5600)
  public record Mark(
      long sender,
      long floor,
      long fence,
      long[] serials,
      @Extension(111) @Nullable List<Answer> answers,
      @Extension(1623) @Nullable Boolean trimmed)
      implements Note {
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
  @Tag(5601)
  public record OutcomeBlock(long number, boolean hasGaps, long[] words) implements Note {}

  /** The dispatchers that may hold jobs: of any queue if the name is empty. */
  @Tag(5602)
  public record Holders(String queue, List<Holder> holders) implements Note {}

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
