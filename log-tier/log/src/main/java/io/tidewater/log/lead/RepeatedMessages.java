package io.tidewater.log.lead;

import io.tidewater.log.store.StoreReads;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.entry.ScopedId;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.Job;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Answers an SQS send that repeats a message with that message's own ID and number. */
record RepeatedMessages(StoreReads reads, Proposals proposals, Admission admission) {
  /** Changes the results at these places, reading one record at a time. It follows their commit. */
  void name(List<Integer> places, List<ScopedId> ids, List<EnqueueResult> results, Runnable done) {
    if (places.isEmpty()) {
      done.run();
      return;
    }
    int place = places.getFirst();
    readHolder(
        ids.get(place),
        null,
        message -> results.set(place, results.get(place).repeating(message)),
        () -> name(places.subList(1, places.size()), ids, results, done));
  }

  /** A job that finishes during the read may leave a stand-in, so it looks again. */
  private void readHolder(ScopedId id, @Nullable Long unread, Consumer<Job> found, Runnable done) {
    reads.findIds(
        List.of(id),
        proposals.latestLetters(),
        matches -> {
          JobRef holder = admission.holderOf(id, matches);
          if (holder == null || Long.valueOf(holder.sequence()).equals(unread)) {
            done.run();
          } else {
            proposals.afterCommit(() -> read(id, holder, found, done));
          }
        });
  }

  private void read(ScopedId id, JobRef holder, Consumer<Job> found, Runnable done) {
    reads.load(
        List.of(holder),
        loaded -> {
          Job message = loaded.get(holder.sequence());
          if (message == null) {
            readHolder(id, holder.sequence(), found, done);
          } else {
            found.accept(message);
            done.run();
          }
        });
  }
}
