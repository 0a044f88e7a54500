package io.tidewater.model.rules;

import static io.tidewater.model.rules.Life.when;

import io.tidewater.model.history.Answer.Shown;
import io.tidewater.model.history.Answer.View;
import io.tidewater.model.history.Call;
import io.tidewater.model.history.Span;
import io.tidewater.model.rules.State.Dead;
import io.tidewater.model.rules.State.Job;
import io.tidewater.model.rules.State.Running;
import io.tidewater.model.rules.State.Waiting;
import java.util.List;
import java.util.stream.Stream;

/** What look-ups, listings and statistics may show of one ID. Seeing a job settles its key. */
final class Views {
  private final Timeline timeline;

  Views(Timeline timeline) {
    this.timeline = timeline;
  }

  Stream<State> list(State state, Call.Listing call, Scan scan, List<View> shown, Span now) {
    Stream<State> states = Stream.of(state);
    int found = 0;
    for (Job job : call.dead() ? state.dead() : state.unfinished()) {
      List<Boolean> selected = scan.selects(job).toList();
      View view =
          shown.stream()
              .filter(any -> any.payload().equals(job.payload().text()))
              .findAny()
              .orElse(null);
      if (view != null && selected.contains(true) && view.state() != Shown.LEASED) {
        found++;
        states = states.flatMap(each -> see(each, job, view, now));
      } else if (!selected.contains(false) && !(job.phase() instanceof Running)) {
        return Stream.of();
      }
    }
    return found == shown.size() ? states : Stream.of();
  }

  static long count(State state, Call.Statistic call) {
    return state
        .jobs()
        .filter(job -> job.type().equals(call.type()))
        .filter(job -> (job.phase() instanceof Dead) == (call.figure() == Call.Figure.DEAD))
        .count();
  }

  static boolean mayHaveKey(State state, Job job, String key) {
    return job.key() == null
        ? state.jobs().noneMatch(other -> key.equals(other.key()))
        : job.key().equals(key);
  }

  Stream<State> see(State state, Job job, View view, Span now) {
    return when(
        view.type().equals(job.type())
            && view.standing().equals(job.standing())
            && view.payload().equals(job.payload().text())
            && mayHaveKey(state, job, view.key())
            && mayShow(job, view, now),
        state.replacing(job, job.keyed(view.key())));
  }

  boolean mayShowError(Job job, View view) {
    return view.error().equals(job.tries().error())
        || (timeline.mayLackRoom() && view.error().equals("[no room]"));
  }

  private boolean mayShow(Job job, View view, Span now) {
    int used = job.tries().used();
    boolean outdated = job.phase() instanceof Running run && Life.isOutdated(job, run);
    if (!outdated && !mayShowError(job, view)) {
      return false;
    }
    Span at = new Span(view.atMillis(), view.atMillis());
    return switch (job.phase()) {
      case Dead dead ->
          view.state() == Shown.DEAD && dead.since().overlaps(at) && view.attempts() == used;
      case Waiting waiting ->
          view.attempts() == used
              && switch (view.state()) {
                case DELAYED -> Life.due(job, waiting).overlaps(at) && at.mayBeAfter(now);
                case WAITING -> Life.due(job, waiting).mayBeBy(now);
                // Its dispatcher has it until the change that takes it back is confirmed.
                case DISPATCHED ->
                    Life.due(job, waiting).mayBeBy(now) || waiting.since().mayBeAfter(now);
                // Order has the rule for when.
                case BLOCKED -> true;
                case LEASED, DEAD, COMPLETED, CANCELLED -> false;
              };
      case Running run -> {
        boolean mayBeYoung =
            !run.renewed() && now.from() <= timeline.doneBy(run.lease().since().to());
        Span ends =
            run.lease().taker() == Call.Taker.WORKER
                ? new Span(
                    Math.min(run.ends().from(), now.from()),
                    Math.min(run.ends().to(), now.to() + run.lease().millis()))
                : run.ends();
        yield switch (view.state()) {
          case LEASED ->
              (outdated || view.attempts() == used + 1)
                  && ends.mayBeBy(at)
                  && at.to() <= timeline.doneBy(ends.to());
          case DISPATCHED -> mayBeYoung && (outdated || view.attempts() == used);
          case WAITING, DELAYED, BLOCKED, DEAD, COMPLETED, CANCELLED -> false;
        };
      }
    };
  }
}
