package io.tidewater.model.rules;

import io.tidewater.model.history.Call;
import io.tidewater.model.history.Span;
import io.tidewater.model.history.Standing;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One way that things may stand with an ID.
 *
 * @param live its unfinished job
 * @param dead its dead letters, in the order of their deaths
 * @param heldUntil until when {@code remember_ms} holds it for jobs that are gone
 * @param ended its jobs that finished under {@code keep_finished_ms}, in that order
 */
record State(@Nullable Job live, List<Job> dead, Span heldUntil, List<Ended> ended) {
  static final State FREE = new State(null, List.of(), Span.LONG_AGO, List.of());

  /** The key is null until an answer has shown it. */
  record Job(
      String type,
      Standing standing,
      @Nullable String key,
      Payload payload,
      Tries tries,
      Phase phase) {
    static Job dueAtOnce(
        String type, Standing standing, String text, @Nullable Long expiresIn, Span now) {
      Payload payload = new Payload(text, now, now, expiresIn, List.of());
      return new Job(type, standing, null, payload, Tries.none(now), Waiting.from(now));
    }

    Job in(Phase next) {
      return new Job(type, standing, key, payload, tries, next);
    }

    Job with(Payload next) {
      return new Job(type, standing, key, next, tries, phase);
    }

    Job with(Tries next) {
      return new Job(type, standing, key, payload, next, phase);
    }

    Job keyed(@Nullable String next) {
      return new Job(type, standing, next, payload, tries, phase);
    }
  }

  /**
   * What a {@code run_again} replaces.
   *
   * @param leases the tokens under which it has been handed out
   */
  record Payload(
      String text, Span enqueued, Span due, @Nullable Long expiresIn, List<String> leases) {
    Payload leasedAs(String token) {
      return leases.contains(token)
          ? this
          : new Payload(text, enqueued, due, expiresIn, plus(leases, token));
    }
  }

  /**
   * @param used the attempts that have been charged
   * @param losses the leases that ran out
   * @param expiresFrom null once the job has begun, and so cannot expire
   */
  record Tries(int used, int losses, String error, @Nullable Span expiresFrom) {
    static Tries none(Span due) {
      return new Tries(0, 0, "", due);
    }

    Tries charged(String why) {
      return new Tries(used + 1, losses, why, null);
    }

    Tries lost() {
      return new Tries(used, losses + 1, error, expiresFrom);
    }

    Tries fromFirst() {
      return new Tries(0, losses, error, expiresFrom);
    }

    Tries expiringFrom(@Nullable Span time) {
      return new Tries(used, losses, error, time);
    }
  }

  /**
   * A job as it was when it finished, with the report that completed it unless it was cancelled.
   */
  record Ended(Job job, Call.@Nullable Report completion, Span at, long keepMillis) {}

  sealed interface Phase {}

  /** It is due at the later of {@code until} and its payload's time. */
  record Waiting(Span since, Hold hold, Span until) implements Phase {
    static Waiting from(Span now) {
      return new Waiting(now, Hold.NONE, Span.LONG_AGO);
    }
  }

  enum Hold {
    NONE,
    BACKOFF,
    SNOOZE,
    /** It was running when its backup was taken. */
    OLD_LEASE
  }

  record Running(Lease lease, Span ends, boolean renewed) implements Phase {}

  /**
   * It is followed once a later job has had its ID, and replaced by any later {@code run_again}.
   *
   * @param salvagedDue only for a salvaged letter: when its job was due
   */
  record Dead(Span since, boolean isFollowed, boolean isReplaced, @Nullable Span salvagedDue)
      implements Phase {
    boolean isSalvaged() {
      return salvagedDue != null;
    }
  }

  record Lease(String token, Span since, long millis, Call.Taker taker, Tries before) {}

  State with(@Nullable Job job) {
    return new State(job, dead, heldUntil, ended);
  }

  State takenBy(Job job) {
    return new State(job, dead, Span.LONG_AGO, ended);
  }

  State followingLetters(boolean replaces) {
    return withDead(
        dead.stream()
            .map(letter -> {
              Dead was = (Dead) letter.phase;
              return letter.in(
                  new Dead(was.since, true, was.isReplaced || replaces, was.salvagedDue));
            })
            .toList());
  }

  /** A job that goes without a record hides those before it, unless another has followed it. */
  State hidingEnds(Job gone) {
    return ended.isEmpty()
            || ended.getLast().keepMillis == 0
            || (gone.phase instanceof Dead letter && letter.isFollowed)
        ? this
        : keeping(new Ended(gone, null, Span.LONG_AGO, 0));
  }

  State withDead(List<Job> letters) {
    return new State(live, letters, heldUntil, ended);
  }

  State keeping(Ended job) {
    return new State(live, dead, heldUntil, plus(ended, job));
  }

  State without(Job letter) {
    List<Job> rest = new ArrayList<>(dead);
    rest.remove(letter);
    return withDead(rest);
  }

  State heldUntil(Span time) {
    return new State(live, dead, time, ended);
  }

  State replacing(Job old, Job next) {
    return old.equals(live)
        ? with(next)
        : withDead(dead.stream().map(letter -> letter.equals(old) ? next : letter).toList());
  }

  List<Job> unfinished() {
    return live == null ? List.of() : List.of(live);
  }

  Stream<Job> jobs() {
    return Stream.concat(unfinished().stream(), dead.stream());
  }

  static <T> List<T> plus(List<T> list, T last) {
    return Stream.concat(list.stream(), Stream.of(last)).toList();
  }
}
