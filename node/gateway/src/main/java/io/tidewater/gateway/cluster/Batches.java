package io.tidewater.gateway.cluster;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Batches in which each item has its own result. */
public final class Batches {
  private Batches() {}

  /**
   * Sends the acceptable items on together, and returns a result for every item, in order.
   *
   * @param refusal an item's result if it is not to be sent, else null
   */
  public static <T, R> CompletableFuture<List<R>> apply(
      List<T> items,
      Function<T, @Nullable R> refusal,
      Function<List<T>, CompletableFuture<List<R>>> send) {
    List<@Nullable R> refusals = new ArrayList<>(items.size());
    List<T> accepted = new ArrayList<>(items.size());
    for (T item : items) {
      R refused = refusal.apply(item);
      refusals.add(refused);
      if (refused == null) {
        accepted.add(item);
      }
    }
    CompletableFuture<List<R>> sent =
        accepted.isEmpty() ? completedFuture(List.of()) : send.apply(accepted);
    return sent.thenApply(answers -> {
      Iterator<R> next = answers.iterator();
      List<R> results = new ArrayList<>(refusals.size());
      refusals.forEach(refused -> results.add(refused != null ? refused : next.next()));
      return results;
    });
  }

  public static <T, R> List<R> map(List<T> items, Function<T, R> change) {
    List<R> changed = new ArrayList<>(items.size());
    items.forEach(item -> changed.add(change.apply(item)));
    return changed;
  }
}
