package io.tidewater.client.core;

import io.tidewater.client.core.Sweeps.Span;
import io.tidewater.protocol.JobPage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The steps of one bulk change. If a shard is silent it goes on through those that answer, and only
 * then fails. Its cursor stays before the silent shard, so a run that resumes misses nothing.
 */
public final class SweepRun {
  private final Sweeps sweeps;
  private final Bounds bounds;
  private final List<Bounds.Answer> firstAnswers = new ArrayList<>();
  private final ArrayDeque<Span> answering = new ArrayDeque<>();
  private Sweep sweep;
  private @Nullable String cursor;
  private @Nullable String cursorInSpan;
  private @Nullable Failure silence;

  SweepRun(Sweeps sweeps, Bounds bounds, Sweep sweep, @Nullable String cursor) {
    this.sweeps = sweeps;
    this.bounds = bounds;
    this.sweep = sweep;
    this.cursor = cursor;
  }

  /** The page's cursor is null only once every shard is done. */
  public CompletableFuture<JobPage> step(int limit) {
    return silence != null
        ? stepPast(silence, limit)
        : sweeps
            .step(sweep, limit, cursor, Span.ALL, firstAnswers::add)
            .thenApply(page -> {
              cursor = page.cursor();
              return page;
            })
            .exceptionallyCompose(thrown -> goPast(thrown, limit));
  }

  /**
   * What to fail with if the run is stopped now. Once it has met a silent shard, its cursor no
   * longer covers what it has done.
   */
  public @Nullable Failure failureIfStopped() {
    return silence;
  }

  private CompletableFuture<JobPage> goPast(Throwable thrown, int limit) {
    Failure failure = Failure.of(thrown);
    CallName name = sweep.caller().name();
    Long bound = takenBound();
    if (failure == null
        || !failure.code().equals(Failure.UNAVAILABLE)
        || !sweep.changesJobs()
        || !sweep.caller().waits()
        || (name != null && name.isOneRequest())
        || (sweep.needsBound() && bound == null)) {
      return CompletableFuture.failedFuture(thrown);
    }
    silence = failure;
    sweep = bound == null ? sweep : sweep.boundedAt(bound);
    return bounds
        .askBriefly(sweep.selection().queue(), bound)
        .thenCompose(answers -> {
          answers.stream()
              .filter(this::hadASayInTheBound)
              .forEach(shard -> answering.add(new Span(shard.firstHash(), shard.lastHash())));
          return stepPast(failure, limit);
        });
  }

  private @Nullable Long takenBound() {
    return firstAnswers.isEmpty()
        ? Sweeps.boundIn(cursor)
        : firstAnswers.stream().map(Bounds.Answer::millis).max(Long::compare).orElseThrow();
  }

  private boolean hadASayInTheBound(Bounds.Answer shard) {
    return firstAnswers.isEmpty()
        || firstAnswers.stream()
            .anyMatch(first ->
                first.firstHash() <= shard.firstHash() && shard.lastHash() <= first.lastHash());
  }

  private CompletableFuture<JobPage> stepPast(Failure failure, int limit) {
    if (answering.isEmpty()) {
      return CompletableFuture.failedFuture(failure);
    }
    return sweeps
        .step(sweep, limit, cursorInSpan, answering.element(), answer -> {})
        .thenApply(page -> {
          cursorInSpan = page.cursor();
          if (cursorInSpan == null) {
            answering.remove();
          }
          return new JobPage(page.count(), page.jobs(), cursorBeforeSilence(), page.skipped());
        });
  }

  private String cursorBeforeSilence() {
    return cursor == null || cursor.isEmpty() ? Sweeps.START_CURSOR : cursor;
  }
}
