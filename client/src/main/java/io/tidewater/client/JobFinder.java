package io.tidewater.client;

import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Looks up any number of jobs. Blocking.
 *
 * @param lookUp sends a request, and gives a way to wait for its answer
 */
record JobFinder(Function<JobName, Supplier<Optional<JobView>>> lookUp) {
  /** Their timeouts run together, and each reply has a payload. */
  static final int AT_ONCE = 32;

  record Found(JobName name, JobKey key, long enqueuedAtMillis) {}

  /** The unfinished or dead jobs with these names. */
  List<Found> find(List<JobName> names) {
    List<Found> found = new ArrayList<>();
    for (int from = 0; from < names.size(); from += AT_ONCE) {
      List<JobName> some = names.subList(from, Math.min(names.size(), from + AT_ONCE));
      for (Supplier<Optional<JobView>> answer : some.stream().map(lookUp).toList()) {
        answer
            .get()
            .filter(now -> now.end() == null)
            .ifPresent(now ->
                found.add(
                    new Found(JobName.of(now.job()), now.key(), now.job().enqueuedAtMillis())));
      }
    }
    return found;
  }
}
