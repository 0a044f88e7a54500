package io.tidewater.model.rules;

import static io.tidewater.model.rules.Life.when;

import io.tidewater.model.history.Answer.Offer;
import io.tidewater.model.history.Answer.Shown;
import io.tidewater.model.history.Answer.View;
import io.tidewater.model.history.Call;
import io.tidewater.model.history.Exchange;
import io.tidewater.model.history.Span;
import io.tidewater.model.rules.State.Ended;
import io.tidewater.model.rules.State.Job;
import io.tidewater.model.rules.State.Running;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Which of an ID's jobs a look-up shows, and what it shows of one that has finished. */
record LookUps(Timeline timeline, Views views, Slots slots) {
  /**
   * The unfinished job, else the later of the last to die and the last to finish, if that is still
   * kept. Where any type's ends are kept, a letter that another job has followed is not shown.
   */
  Stream<State> latest(Life life, State state, @Nullable View view, Span now) {
    if (state.live() != null) {
      return see(state, state.live(), view, now);
    }
    Job letter = state.dead().isEmpty() ? null : state.dead().getLast();
    return letter == null || !((State.Dead) letter.phase()).isFollowed()
        ? later(state, letter, view, now)
        : life.isSetForAnyType(Call.Field.KEEP_FINISHED, now)
            .flatMap(keeps -> later(state, keeps ? null : letter, view, now));
  }

  private Stream<State> later(State state, @Nullable Job letter, @Nullable View view, Span now) {
    if (state.ended().isEmpty()) {
      return see(state, letter, view, now);
    }
    Ended ended = state.ended().getLast();
    Span until = ended.at().plus(ended.keepMillis());
    Span enqueued = ended.job().payload().enqueued();
    boolean mayShowLetter =
        timeline.mayDropFinished()
            || until.mayBeBy(now)
            || (letter != null && enqueued.mayBeBy(letter.payload().enqueued()));
    boolean mayShowEnd =
        until.mayBeAfter(now) && (letter == null || letter.payload().enqueued().mayBeBy(enqueued));
    return Stream.concat(
        when(mayShowEnd && view != null && mayShow(ended, view), state),
        mayShowLetter ? see(state, letter, view, now) : Stream.of());
  }

  /** The end of a wait, which keeps to the job that it first found, whatever has followed that. */
  Stream<State> awaited(State state, @Nullable View view, Span now) {
    if (view == null) {
      return when(state.live() == null, state);
    }
    return Stream.concat(
            state.dead().stream().flatMap(letter -> views.see(state, letter, view, now)),
            when(state.ended().stream().anyMatch(ended -> mayShow(ended, view)), state))
        .filter(_ -> view.atMillis() >= now.from());
  }

  /** Fails a look-up that gave up on its job early, or went on waiting after its end. */
  void checkWait(Exchange exchange, long waitMillis, View view) {
    Span call = timeline.of(exchange);
    boolean hasEnded = Set.of(Shown.DEAD, Shown.COMPLETED, Shown.CANCELLED).contains(view.state());
    if (!hasEnded && call.to() - call.from() < waitMillis) {
      throw new Mismatch(exchange, "it did not wait");
    }
    long startedBy = timeline.between(exchange.startNanos(), exchange.startNanos()).to();
    long endedFrom = timeline.between(exchange.endNanos(), exchange.endNanos()).from();
    if (hasEnded
        && waitMillis > 0
        && endedFrom > timeline.doneBy(Math.max(startedBy, view.atMillis()))) {
      throw new Mismatch(exchange, "it waited on");
    }
  }

  private Stream<State> see(State state, @Nullable Job job, @Nullable View view, Span now) {
    return job == null || view == null
        ? when(job == null && view == null, state)
        : views.see(state, job, view, now);
  }

  private boolean mayShow(Ended ended, View view) {
    Job job = ended.job();
    Call.Report completion = ended.completion();
    return view.state() == (completion == null ? Shown.CANCELLED : Shown.COMPLETED)
        && view.payload().equals(completion == null ? "" : completion.text())
        && view.type().equals(job.type())
        && view.standing().equals(job.standing())
        && (job.key() == null || job.key().equals(view.key()))
        && ended.at().overlaps(new Span(view.atMillis(), view.atMillis()))
        && mayShowTries(job, completion == null ? 0 : completion.offer().attempt(), view)
        && (completion == null
            ? view.worker() == null
            : mayShowWorker(ended, completion.offer(), view));
  }

  /** A running job is charged its attempt once its lease is on record. */
  private boolean mayShowTries(Job job, int completingAttempt, View view) {
    int used = job.tries().used();
    return (job.phase() instanceof Running run && Life.isOutdated(job, run))
        || (views.mayShowError(job, view)
            && view.attempts() >= Math.max(used, completingAttempt)
            && view.attempts()
                <= Math.max(used + (job.phase() instanceof Running ? 1 : 0), completingAttempt));
  }

  /** Only the dispatcher knows the worker, and only while the lease is open. */
  private boolean mayShowWorker(Ended ended, Offer offer, View view) {
    if (view.worker() != null) {
      String name = slots.workerOf(offer);
      return name == null || name.equals(view.worker());
    }
    return !(ended.job().phase() instanceof Running run
            && run.lease().token().equals(offer.token()))
        || run.ends().mayBeBy(ended.at())
        || timeline.mayLackRoom()
        || timeline.isUpset(new Span(run.lease().since().from(), ended.at().to()));
  }
}
