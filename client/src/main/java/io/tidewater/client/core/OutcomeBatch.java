package io.tidewater.client.core;

import io.tidewater.protocol.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;

/** Outcomes that are reported together, and get one reply. For the core's thread. */
public final class OutcomeBatch {
  private final List<CompletableFuture<Outcome.Status>> results = new ArrayList<>();
  private final List<CompletableFuture<Outcome.Status>> extensions = new ArrayList<>();
  private final List<Outcome> outcomes;
  private boolean gaveUp;

  public OutcomeBatch(ClientCore core, List<Outcome> outcomes, Caller caller) {
    this.outcomes = outcomes;
    // Once it has its reply, the caller may go on through another node.
    Caller untilReply = () -> !gaveUp && caller.waits();
    for (Outcome outcome : outcomes) {
      var result = core.report(outcome, untilReply).exceptionally(OutcomeBatch::unanswered);
      results.add(result);
      if (outcome.action() == Outcome.Action.EXTEND) {
        extensions.add(result);
      }
    }
  }

  /** Completes once any extension has its answer, and never if there is none. */
  public CompletableFuture<?> firstExtension() {
    return CompletableFuture.anyOf(extensions.toArray(new CompletableFuture<?>[0]));
  }

  /** Answers {@code UNKNOWN} for those that are still open. */
  public void giveUp() {
    gaveUp = true;
    results.forEach(result -> result.complete(Outcome.Status.UNKNOWN));
  }

  public CompletableFuture<List<Outcome.Status>> statuses() {
    return CompletableFuture.allOf(results.toArray(new CompletableFuture<?>[0]))
        .handle((all, thrown) -> statusesOfAll());
  }

  /**
   * Nodes answer for their own parts, and one part's refusal must not hide that another is done.
   */
  private List<Outcome.Status> statusesOfAll() {
    boolean allRefused = results.stream().allMatch(CompletableFuture::isCompletedExceptionally);
    return IntStream.range(0, results.size())
        .mapToObj(i ->
            (allRefused
                    ? results.get(i)
                    : results.get(i).exceptionally(thrown -> refused(outcomes.get(i), thrown)))
                .join())
        .toList();
  }

  private static Outcome.Status refused(Outcome outcome, Throwable thrown) {
    Failure failure = Failure.of(thrown);
    return failure != null && failure.code().equals("forbidden")
        ? outcome.statusIfForbidden()
        : Outcome.Status.UNKNOWN;
  }

  private static Outcome.Status unanswered(Throwable thrown) {
    Failure failure = Failure.of(thrown);
    if (failure != null && (failure.mayBeDone() || failure.code().equals(Failure.UNAVAILABLE))) {
      return Outcome.Status.UNKNOWN;
    }
    throw new CompletionException(thrown);
  }
}
