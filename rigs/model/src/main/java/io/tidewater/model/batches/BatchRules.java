package io.tidewater.model.batches;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Judges what is shown of batches. Times are milliseconds on one clock. Thread-safe. */
public final class BatchRules {
  /** For a batch whose count is not yet given. */
  public static final int OPEN = -1;

  private static final long PROMPT_MILLIS = 1_000;

  /** How a part can end. */
  public enum End {
    COMPLETED,
    DEAD,
    CANCELLED
  }

  /** Where a final job stands. */
  public enum Phase {
    AWAITING,
    /** It waits, runs, or has died by its own failure. */
    DUE,
    FAILED_BY_PARTS,
    TIMED_OUT
  }

  /** A final job as a look-up, a listing or a lease shows it. */
  public record Sight(String key, Phase phase, int parts, int completed, int dead, int cancelled) {}

  /** How a batch was asked for. */
  public record Order(boolean runsAnyway, long timeoutMillis, long sentAtMillis) {}

  private static final class Story {
    final Order order;
    int parts = OPEN;
    long countedAtMillis = Long.MAX_VALUE;
    final Map<End, BitSet> mayHaveEnded = new EnumMap<>(End.class);
    final BitSet completed = new BitSet();

    /** By time, how many parts' completions had been confirmed. */
    final TreeMap<Long, Integer> confirmed = new TreeMap<>(Map.of(Long.MIN_VALUE, 0));

    /** By time, how many had been shown as completed. */
    final TreeMap<Long, Integer> shown = new TreeMap<>(Map.of(Long.MIN_VALUE, 0));

    @Nullable Sight due;

    /** The last sight of it awaiting with all its parts ended, and when that was first shown. */
    @Nullable Sight ended;

    long endedAtMillis;
    boolean mayBeRedriven;
    boolean mayBeRemoved;
    boolean hasRun;

    Story(Order order) {
      this.order = order;
      Stream.of(End.values()).forEach(end -> mayHaveEnded.put(end, new BitSet()));
    }

    BitSet mayHave(End end) {
      return Objects.requireNonNull(mayHaveEnded.get(end));
    }
  }

  private final Map<String, Story> byHandle = new LinkedHashMap<>();
  private final boolean isPrompt;
  private final long skewMillis;
  private final List<String> breaches = new ArrayList<>();

  /** With {@code isPrompt} there are no faults, so each end must be counted within a second. */
  public BatchRules(boolean isPrompt, long skewMillis) {
    this.isPrompt = isPrompt;
    this.skewMillis = skewMillis;
  }

  /** An enqueue has given this handle. {@code order} has the time of the first try at its ID. */
  public synchronized void opened(String handle, Order order) {
    byHandle.putIfAbsent(handle, new Story(order));
  }

  public synchronized boolean knows(String handle) {
    return byHandle.containsKey(handle);
  }

  /** Comes before the count is sent. */
  public synchronized void mayCount(String handle, int parts) {
    storyOf(handle).parts = parts;
  }

  public synchronized void counted(String handle, long nowMillis) {
    Story story = storyOf(handle);
    story.countedAtMillis = Math.min(story.countedAtMillis, nowMillis);
  }

  /** Comes before anything is sent that may end the part so. */
  public synchronized void mayEnd(String handle, int part, End end) {
    storyOf(handle).mayHave(end).set(part);
  }

  /** The cluster has confirmed a completion that finished the part. */
  public synchronized void completed(String handle, int part, long nowMillis) {
    Story story = storyOf(handle);
    if (!story.completed.get(part)) {
      story.completed.set(part);
      Map.Entry<Long, Integer> last = story.confirmed.lastEntry();
      story.confirmed.put(Math.max(nowMillis, last.getKey()), last.getValue() + 1);
    }
  }

  public synchronized boolean isCompleted(String handle, int part) {
    return storyOf(handle).completed.get(part);
  }

  /** Whether anything has been sent that may end the part otherwise. */
  public synchronized boolean mayHaveFailed(String handle, int part) {
    Story story = storyOf(handle);
    return story.mayHave(End.DEAD).get(part) || story.mayHave(End.CANCELLED).get(part);
  }

  /** Comes before a cancel, purge or deletion of the final job is sent. */
  public synchronized void mayRemove(String handle) {
    storyOf(handle).mayBeRemoved = true;
  }

  /** Comes before a redrive of the final job is sent. */
  public synchronized void mayRedrive(String handle) {
    storyOf(handle).mayBeRedriven = true;
  }

  /** A worker has got the final job. */
  public synchronized void ran(String handle, Sight sight, long nowMillis) {
    // It shows the batch as it was when it became due, however long ago.
    saw(handle, sight, Long.MIN_VALUE + PROMPT_MILLIS, nowMillis);
    storyOf(handle).hasRun = true;
  }

  /** The answer to a question that was sent at {@code askedAtMillis}. */
  public synchronized void saw(String handle, Sight sight, long askedAtMillis, long nowMillis) {
    Story story = storyOf(handle);
    String problem = problemOfCounts(story, sight, askedAtMillis);
    problem = problem != null ? problem : problemOfPhase(story, sight, askedAtMillis, nowMillis);
    if (problem != null) {
      breaches.add("batch " + handle + " was shown as " + sight + ", but " + problem);
    }
    Map.Entry<Long, Integer> last = story.shown.lastEntry();
    if (sight.completed > last.getValue()) {
      story.shown.put(Math.max(nowMillis + 1, last.getKey()), sight.completed);
    }
    story.due = sight.phase == Phase.DUE ? sight : story.due;
  }

  private @Nullable String problemOfCounts(Story story, Sight sight, long askedAtMillis) {
    if (sight.completed > story.mayHave(End.COMPLETED).cardinality()
        || sight.dead > story.mayHave(End.DEAD).cardinality()
        || sight.cancelled > story.mayHave(End.CANCELLED).cardinality()) {
      return "fewer parts can have ended so";
    }
    if (sight.parts == OPEN ? story.countedAtMillis < askedAtMillis : sight.parts != story.parts) {
      return "its count is " + story.parts;
    }
    if (sight.completed < story.shown.floorEntry(askedAtMillis).getValue()) {
      return "more parts had been shown as completed";
    }
    int confirmed = story.confirmed.floorEntry(askedAtMillis - PROMPT_MILLIS).getValue();
    return isPrompt && sight.phase != Phase.DUE && sight.completed < confirmed
        ? confirmed + " completions had been confirmed a second before"
        : null;
  }

  /** Failures are checked before they end the wait, and a redriven job awaits those it had. */
  private @Nullable String problemOfWaitAfterEnds(
      Story story, Sight sight, long askedAtMillis, long nowMillis) {
    if (sight.completed == sight.parts) {
      return "all its parts have completed";
    }
    if (!sight.equals(story.ended)) {
      story.ended = sight;
      story.endedAtMillis = nowMillis;
    }
    boolean awaitsRedrives = story.mayBeRedriven && !story.order.runsAnyway;
    return isPrompt && !awaitsRedrives && askedAtMillis > story.endedAtMillis + PROMPT_MILLIS
        ? "all its parts had ended a second before"
        : null;
  }

  private @Nullable String problemOfPhase(
      Story story, Sight sight, long askedAtMillis, long nowMillis) {
    int failed = sight.dead + sight.cancelled;
    boolean hasEnded = sight.completed + failed == sight.parts;
    return switch (sight.phase) {
      case AWAITING ->
          hasEnded ? problemOfWaitAfterEnds(story, sight, askedAtMillis, nowMillis) : null;
      case DUE -> {
        if (!hasEnded || (failed > 0 && !story.order.runsAnyway)) {
          yield "its parts do not let it run";
        }
        yield story.due == null || story.due.equals(sight)
            ? null
            : "it had become due as " + story.due;
      }
      // Its parts are still counted after its death, so it may show that all have completed.
      case FAILED_BY_PARTS ->
          story.order.runsAnyway
                  || (story.mayHave(End.DEAD).isEmpty() && story.mayHave(End.CANCELLED).isEmpty())
              ? "no part can have made it fail"
              : null;
      case TIMED_OUT ->
          nowMillis + skewMillis < story.order.sentAtMillis + story.order.timeoutMillis
              ? "its time is not up"
              : null;
    };
  }

  /** A look-up has found no final job. */
  public synchronized void sawGone(String handle) {
    Story story = storyOf(handle);
    if (!story.hasRun && !story.mayBeRemoved) {
      breaches.add(
          "batch " + handle + " is gone, but its final job has neither run nor been removed");
    }
  }

  /** Empty if all has been as the manual says. */
  public synchronized List<String> breaches() {
    return List.copyOf(breaches);
  }

  private Story storyOf(String handle) {
    return Objects.requireNonNull(byHandle.get(handle), handle);
  }
}
