package io.tidewater.log.lead.outcomes;

import io.tidewater.log.lead.CurrentJob;
import io.tidewater.log.lead.Proposals;
import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.StoreReads;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.protocol.Job;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Reads the records of jobs that cannot be completed without them, many at a time and within a
 * bound on memory.
 */
final class RecordLoads {
  private static final int JOBS_PER_READ = 256;
  private static final int READS_MAX = 4;

  /** What waits for one job's record. Just one of its last three methods is called. */
  interface Reader {
    long sequence();

    /** What is read for it, and what it will add to the log. */
    int bytes();

    /** Gives the job as it is now, with its newest payload. */
    void loaded(CurrentJob job, Job record);

    /** The job has gone, or has another payload than was read. */
    void changed();

    void damaged();
  }

  private final ShardStore store;
  private final StoreReads reads;
  private final Proposals proposals;
  private final int bytesPerRead;
  private final ArrayDeque<Reader> waiting = new ArrayDeque<>();
  private int readsOut;

  RecordLoads(ShardStore store, Proposals proposals) {
    this.store = store;
    this.proposals = proposals;
    reads = new StoreReads(store).promptly();
    bytesPerRead = store.storage().fileBytesMax() / 32;
  }

  void add(Reader reader) {
    waiting.add(reader);
  }

  void flush() {
    while (!waiting.isEmpty() && readsOut < READS_MAX && !store.finished().isBehind()) {
      List<Reader> batch = new ArrayList<>();
      for (long bytes = 0;
          !waiting.isEmpty() && batch.size() < JOBS_PER_READ && bytes < bytesPerRead;
          bytes += batch.getLast().bytes()) {
        batch.add(waiting.remove());
      }
      readsOut++;
      find(
          batch,
          jobs ->
              CurrentJob.load(
                  proposals,
                  reads,
                  List.copyOf(jobs.values()),
                  loaded -> find(batch, now -> deliver(batch, jobs, loaded, now))));
    }
  }

  private void find(List<Reader> batch, Consumer<Map<Long, CurrentJob>> done) {
    reads.findWithVersions(
        batch.stream().mapToLong(Reader::sequence).toArray(),
        found -> {
          Map<Long, CurrentJob> jobs = new LinkedHashMap<>();
          for (Reader reader : batch) {
            JobRef job = proposals.current(found.get(reader.sequence()));
            if (job != null) {
              jobs.put(job.sequence(), CurrentJob.of(proposals, job, found::get));
            }
          }
          done.accept(jobs);
        });
  }

  private void deliver(
      List<Reader> batch,
      Map<Long, CurrentJob> asRead,
      Map<Long, Job> loaded,
      Map<Long, CurrentJob> now) {
    readsOut--;
    for (Reader reader : batch) {
      CurrentJob before = asRead.get(reader.sequence());
      // A second reader of one job must see what the first has decided.
      CurrentJob job = now.remove(reader.sequence());
      Job record = loaded.get(reader.sequence());
      if (before == null
          || job == null
          || before.job().newestSequence() != job.job().newestSequence()) {
        reader.changed();
      } else if (record == null) {
        reader.damaged();
      } else {
        reader.loaded(job, record);
      }
    }
  }
}
