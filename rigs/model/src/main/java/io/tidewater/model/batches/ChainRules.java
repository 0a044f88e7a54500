package io.tidewater.model.batches;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Judges follow-ups. A job is named by its key, and each follow-up's payload must tell the worker
 * which job and lease it was sent with. Thread-safe.
 */
public final class ChainRules {
  private static final class Step {
    /** The lease whose follow-ups are known to exist. */
    @Nullable String maker;

    final Set<String> toldNone = new HashSet<>();
    List<String> toldIds = List.of();

    /** By their places in the completion, the ID and key of each that has run. */
    final Map<Integer, List<String>> ran = new HashMap<>();

    boolean isCancelled;
    boolean mayEndOtherwise;
  }

  private final Map<String, Step> byKey = new LinkedHashMap<>();
  private final List<String> breaches = new ArrayList<>();

  /** The answer to a completion with follow-ups: their IDs, or none if it did not make them. */
  public synchronized void told(String key, String lease, List<String> ids) {
    Step step = stepOf(key);
    if (ids.isEmpty()) {
      step.toldNone.add(lease);
    } else {
      require(
          step.toldIds.isEmpty() || step.toldIds.equals(ids), key, "two answers name other IDs");
      step.toldIds = ids;
      made(key, step, lease);
    }
    check(key, step);
  }

  /** A worker has got a follow-up, which was at this place among those of that lease. */
  public synchronized void ran(String parentKey, String lease, int place, String id, String key) {
    Step step = stepOf(parentKey);
    List<String> earlier = step.ran.putIfAbsent(place, List.of(id, key));
    require(
        earlier == null || earlier.equals(List.of(id, key)),
        parentKey,
        "a follow-up was made twice");
    made(parentKey, step, lease);
    check(parentKey, step);
  }

  /** Comes before a cancel, or a completion with no follow-ups, is sent. */
  public synchronized void mayEndOtherwise(String key) {
    stepOf(key).mayEndOtherwise = true;
  }

  /** The cluster has confirmed that it cancelled the job. */
  public synchronized void cancelled(String key) {
    stepOf(key).isCancelled = true;
    check(key, stepOf(key));
  }

  private void made(String key, Step step, String lease) {
    require(step.maker == null || step.maker.equals(lease), key, "two of its runs made follow-ups");
    step.maker = lease;
  }

  private void check(String key, Step step) {
    require(step.maker == null || !step.isCancelled, key, "it made follow-ups, and was cancelled");
    require(!step.toldNone.contains(step.maker), key, "its worker was told that it had made none");
    step.ran.forEach((place, job) ->
        require(
            step.toldIds.isEmpty() || step.toldIds.get(place).equals(job.getFirst()),
            key,
            "a follow-up has another ID than its worker was told"));
  }

  /**
   * The jobs whose follow-ups have yet to run, though one of their workers has had an answer. Once
   * the cluster has drained, there must be none.
   */
  public synchronized List<String> unfinished() {
    return byKey.entrySet().stream()
        .filter(each -> isUnfinished(each.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }

  private static boolean isUnfinished(Step step) {
    return step.maker != null
        ? step.ran.size() < step.toldIds.size()
        : !step.toldNone.isEmpty() && !step.mayEndOtherwise;
  }

  /** Empty if all has been as the manual says. */
  public synchronized List<String> breaches() {
    return List.copyOf(breaches);
  }

  private void require(boolean holds, String key, String problem) {
    if (!holds) {
      breaches.add("job " + key + ": " + problem);
    }
  }

  private Step stepOf(String key) {
    return byKey.computeIfAbsent(key, _ -> new Step());
  }
}
