package io.tidewater.model.rules;

import static io.tidewater.model.rules.Life.when;

import io.tidewater.model.history.Call.Filter;
import io.tidewater.model.history.Span;
import io.tidewater.model.rules.State.Dead;
import io.tidewater.model.rules.State.Job;
import java.util.stream.Stream;

/**
 * Which jobs a listing or a bulk operation takes.
 *
 * @param racedFromMillis it may miss the jobs that other calls bring about from then on
 */
record Scan(Filter filter, long racedFromMillis) {

  /** Yes, no, or both where the job's time is too near a bound to tell. */
  Stream<Boolean> selects(Job job) {
    if ((filter.type() != null && !filter.type().equals(job.type()))
        || (filter.tenant() != null && !filter.tenant().equals(job.standing().tenant()))
        || (filter.keys() != null && (job.key() == null || !filter.keys().contains(job.key())))) {
      return Stream.of(false);
    }
    Span time = job.phase() instanceof Dead dead ? dead.since() : job.payload().enqueued();
    long sureBefore = Math.min(filter.toMillis(), racedFromMillis);
    return Stream.concat(
        when(time.to() >= filter.fromMillis() && time.from() < filter.toMillis(), true),
        when(time.from() < filter.fromMillis() || time.to() >= sureBefore, false));
  }
}
