package io.tidewater.log.lead;

import io.tidewater.log.copy.LogMessage;
import io.tidewater.log.salvage.SalvageSender;
import io.tidewater.log.store.Sequences;
import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.StoreReads;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.entry.JobViews;
import io.tidewater.protocol.Clock;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/**
 * Passes on the jobs in a range that a shard gave away in a history which it has lost. It may have
 * saved some since, and their owner may have finished others, so they go as in a salvage.
 */
final class Leftovers {
  private static final int JOBS_PER_STEP = 1_024;
  private static final long STEP_BYTES = 256 << 10;

  private final ShardStore store;
  private final StoreReads reads;
  private final Proposals proposals;
  private final Transitions transitions;
  private final Supplier<Policies> policies;
  private final BooleanSupplier isOnlyCopy;
  private final Clock clock;
  private final LongPredicate hashes;
  private final long firstSinceLoss;
  private final SalvageSender sender;
  private final List<JobRef> sent = new ArrayList<>();
  private long from;
  private boolean busy = true;

  /**
   * The shard must have stopped serving these hashes.
   *
   * @param firstOfTerm this leader saved the jobs from this number on, so no other shard has had
   *     them. It serves at cluster format 4, which cannot store where the shard resumed
   */
  Leftovers(
      ShardStore store,
      Proposals proposals,
      Transitions transitions,
      Supplier<Policies> policies,
      BooleanSupplier isOnlyCopy,
      Clock clock,
      LongPredicate hashes,
      long firstOfTerm) {
    var resumption = Objects.requireNonNull(proposals.range()).resumption();
    firstSinceLoss = resumption == null ? firstOfTerm : resumption.sequence();
    this.store = store;
    this.proposals = proposals;
    this.transitions = transitions;
    this.policies = policies;
    this.isOnlyCopy = isOnlyCopy;
    this.clock = clock;
    reads = new StoreReads(store);
    this.hashes = hashes;
    sender = new SalvageSender(store.storage().platform());
    proposals.afterCommit(() -> busy = false);
  }

  /** Takes the next step, and returns whether none is left. */
  boolean tick() {
    sender.sendIfDue(policies.get().topology());
    if (busy || !sender.isDone()) {
      return false;
    }
    sent.forEach(transitions::discard);
    sent.clear();
    if (from == Long.MAX_VALUE) {
      return true;
    }
    busy = true;
    long[] listed =
        new Sequences(store).list(Sequences.Kind.ALL, from, Long.MAX_VALUE, JOBS_PER_STEP);
    reads.find(listed, found -> choose(listed, found));
    return false;
  }

  void receive(LogMessage.Restored answer) {
    sender.receive(answer);
  }

  private void choose(long[] listed, Map<Long, JobRef> found) {
    List<JobRef> chosen =
        Arrays.stream(listed)
            .mapToObj(found::get)
            .filter(job -> job != null && hashes.test(job.hash()) && JobViews.travels(job))
            .toList();
    long[] withPayloads =
        chosen.stream()
            .flatMapToLong(job -> LongStream.of(job.sequence(), newestOf(job)))
            .sorted()
            .distinct()
            .toArray();
    long next = listed.length < JOBS_PER_STEP ? Long.MAX_VALUE : listed[listed.length - 1] + 1;
    reads.find(withPayloads, records -> load(chosen, records, next));
  }

  private static long newestOf(JobRef job) {
    return Objects.requireNonNullElse(job.version(), job.sequence());
  }

  private void load(List<JobRef> chosen, Map<Long, JobRef> records, long next) {
    List<CurrentJob> jobs = new ArrayList<>();
    long bytes = 0;
    from = next;
    for (JobRef listed : chosen) {
      JobRef job = records.get(listed.sequence());
      if (bytes >= STEP_BYTES) {
        from = listed.sequence();
        break;
      } else if (job != null) {
        jobs.add(CurrentJob.of(proposals, job, records::get));
        bytes += jobs.getLast().length() + job.encodedBytes();
      }
    }
    CurrentJob.load(proposals, reads, jobs, loaded -> send(jobs, loaded));
  }

  private void send(List<CurrentJob> jobs, Map<Long, Job> loaded) {
    busy = false;
    for (CurrentJob current : jobs) {
      JobRef job = current.job();
      Job record = loaded.get(job.sequence());
      if (record != null) {
        JobView view = JobViews.exported(job.key(), record, job.statusOrInitial());
        sender.add(
            List.of(
                job.sequence() >= firstSinceLoss
                    ? view
                    : JobViews.inDoubt(view, clock.wallMillis())));
        sent.add(job);
      } else if (current.newest() != null && !isOnlyCopy.getAsBoolean()) {
        // A peer will mend it.
        from = job.sequence();
        return;
      }
    }
  }
}
