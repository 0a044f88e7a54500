package io.tidewater.log.lead.limits;

import io.tidewater.log.store.Sequences;
import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.StoreReads;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.protocol.TypeName;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Finds a store's jobs that {@linkplain JobRef#fillsSlot fill slots}. */
final class OpenLeases {
  private static final int JOBS_PER_READ = 4_096;

  private final ShardStore store;
  private final StoreReads reads;

  OpenLeases(ShardStore store) {
    this.store = store;
    reads = new StoreReads(store).promptly();
  }

  /** Visits those of some types, perhaps more than once. */
  void list(Predicate<TypeName> types, Consumer<JobRef> visitor, Runnable done) {
    Map<TypeName, Boolean> tested = new HashMap<>();
    Predicate<TypeName> counts = name -> tested.computeIfAbsent(name, types::test);
    Consumer<JobRef> note =
        job -> {
          if (job.fillsSlot() && counts.test(job.name())) {
            visitor.accept(job);
          }
        };
    store.forEachResident(note);
    long[] coldLeases = {0};
    store.forEachColdType((name, tally) ->
        coldLeases[0] += tally.leased() > 0 && counts.test(name) ? tally.leased() : 0);
    boolean isNoneLeased = coldLeases[0] == 0 && store.listsAllColdTypes();
    listFrom(0, isNoneLeased ? Sequences.Kind.ENDING : Sequences.Kind.MAYBE_LEASED, note, done);
  }

  private void listFrom(long from, Sequences.Kind kind, Consumer<JobRef> note, Runnable done) {
    long[] jobs = new Sequences(store).list(kind, from, store.durable().coldBelow(), JOBS_PER_READ);
    reads.find(
        jobs,
        found -> {
          found.values().forEach(note);
          if (jobs.length < JOBS_PER_READ) {
            done.run();
          } else {
            // A read may answer within its call, which must not deepen the stack.
            long next = jobs[jobs.length - 1] + 1;
            store.storage().platform().background().later(() -> listFrom(next, kind, note, done));
          }
        });
  }
}
