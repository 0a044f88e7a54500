package io.tidewater.model.rules;

import static io.tidewater.model.rules.Life.when;

import io.tidewater.model.history.Call;
import io.tidewater.model.history.Span;
import io.tidewater.model.rules.State.Dead;
import io.tidewater.model.rules.State.Hold;
import io.tidewater.model.rules.State.Job;
import io.tidewater.model.rules.State.Payload;
import io.tidewater.model.rules.State.Waiting;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What an operator's calls do to one ID, and what it adds to their counts. */
final class Operations {
  record Counted(State state, long count) {}

  private Operations() {}

  static Stream<Counted> cancel(Life life, State state, @Nullable String key, Span now) {
    return state.live() == null || (key != null && !key.equals(state.live().key()))
        ? Stream.of(new Counted(state, 0))
        : life.keep(
                new State(null, state.dead(), Span.LONG_AGO, state.ended()),
                state.live(),
                null,
                now)
            .map(next -> new Counted(next, 1));
  }

  static Stream<Counted> bulk(Life life, State state, Call.Bulk call, Scan scan, Span now) {
    Stream<Counted> done =
        switch (call.sweep()) {
          case PURGE ->
              choices(state.unfinished(), scan)
                  .flatMap(jobs ->
                      jobs.isEmpty()
                          ? Stream.of(new Counted(state, 0))
                          : cancel(life, state, null, now));
          case RETRY_NOW ->
              choices(state.unfinished(), scan).flatMap(jobs -> retryNow(state, jobs, now));
          case REDRIVE ->
              choices(state.dead(), scan)
                  .flatMap(jobs -> redrive(state, jobs, call.filter().keys(), now));
          case DELETE_DEAD ->
              choices(state.dead(), scan).map(jobs -> delete(life, state, jobs, now));
        };
    return call.dryRun() ? done.map(each -> new Counted(state, each.count)) : done;
  }

  /**
   * A newer job ends the hold of a deleted letter, whether it came before the deletion or after.
   */
  private static State holdingFor(Life life, State state, List<Job> letters, Span now) {
    return state.live() != null ? state : state.heldUntil(life.heldUntil(state, letters, now));
  }

  private static Stream<Counted> retryNow(State state, List<Job> jobs, Span now) {
    if (jobs.isEmpty()
        || !(jobs.getFirst().phase() instanceof Waiting waiting)
        || waiting.hold() == Hold.NONE
        || waiting.hold() == Hold.SNOOZE
        || waiting.hold() == Hold.OLD_LEASE) {
      return Stream.of(new Counted(state, 0));
    }
    Job job = jobs.getFirst();
    Span sooner = now.orLater(job.payload().due());
    return Stream.concat(
        when(waiting.until().mayBeBy(sooner), new Counted(state, 0)),
        when(
            waiting.until().mayBeAfter(now),
            new Counted(state.with(Life.hold(job, Hold.NONE, now, now)), 1)));
  }

  /**
   * Any one of the letters that are not replaced may go first, and its ID is then live. But only a
   * key chooses among several salvaged letters, or runs one whose ID a later job has had or a
   * completed job holds.
   */
  private static Stream<Counted> redrive(
      State state, List<Job> selected, @Nullable Collection<String> keys, Span now) {
    long salvaged =
        state.dead().stream()
            .filter(job ->
                isSalvaged(job)
                    && (keys == null || (job.key() != null && keys.contains(job.key()))))
            .count();
    Predicate<Dead> needsChoice =
        dead -> dead.isSalvaged() && (salvaged > 1 || (keys == null && dead.isFollowed()));
    List<Job> letters =
        selected.stream()
            .filter(job ->
                job.phase() instanceof Dead dead && !dead.isReplaced() && !needsChoice.test(dead))
            .toList();
    Counted none = new Counted(state, 0);
    if (letters.isEmpty() || state.live() != null) {
      return Stream.of(none);
    }
    boolean mayBeHeld =
        keys == null
            && letters.stream().allMatch(Operations::isSalvaged)
            && state.heldUntil().mayBeAfter(now);
    return Stream.concat(
        when(mayBeHeld, none),
        letters.stream()
            .map(letter ->
                new Counted(
                    state.without(letter).takenBy(redriven(letter, now)).followingLetters(false),
                    1)));
  }

  private static boolean isSalvaged(Job letter) {
    return ((Dead) letter.phase()).isSalvaged();
  }

  /** A salvaged job keeps its due time. */
  private static Job redriven(Job letter, Span now) {
    Payload old = letter.payload();
    Job job = Job.dueAtOnce(letter.type(), letter.standing(), old.text(), old.expiresIn(), now);
    Span wasDue = ((Dead) letter.phase()).salvagedDue();
    Span due = wasDue == null ? now : wasDue.orLater(now);
    return job.with(new Payload(old.text(), now, due, old.expiresIn(), List.of()))
        .with(State.Tries.none(due));
  }

  static Counted delete(Life life, State before, List<Job> letters, Span now) {
    State state = holdingFor(life, before, letters, now);
    for (Job letter : letters) {
      state = state.hidingEnds(letter);
    }
    List<Job> rest = state.dead().stream().filter(job -> !letters.contains(job)).toList();
    return new Counted(state.withDead(rest), letters.size());
  }

  /** Each set of these jobs that the filter may select. */
  private static Stream<List<Job>> choices(List<Job> jobs, Scan scan) {
    Stream<List<Job>> choices = Stream.of(List.of());
    for (Job job : jobs) {
      choices =
          choices.flatMap(
              some -> scan.selects(job).map(taken -> taken ? State.plus(some, job) : some));
    }
    return choices;
  }
}
