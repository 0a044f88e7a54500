package io.tidewater.log.lead.order;

import io.tidewater.log.lead.Proposals;
import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.StoreReads;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.lines.LineTable;
import io.tidewater.log.store.lines.Place;
import io.tidewater.log.store.lines.Places;
import io.tidewater.platform.Background.Pool;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.agrona.collections.LongArrayList;

/** Reads on in the cold parts of lines, many lines at a time. */
final class FrontReads {
  private static final int BATCHES_MAX = 4;
  private static final int JOBS_PER_BATCH = 512;
  private static final int JOBS_WAITING_MAX = 16;

  /** Finished jobs are listed too, and cost little to pass over. */
  private static final int PLACES_PER_JOB = 64;

  private static final class Read {
    final Front front;
    final List<LineTable> tables;
    final Place from;
    final int jobsMax;
    final LongArrayList chosen = new LongArrayList();
    long[] listed = {};
    long to;

    Read(Front front, List<LineTable> tables, long to, int jobsMax) {
      this.front = front;
      this.tables = tables;
      this.to = to;
      this.jobsMax = jobsMax;
      from = new Place(front.line(), front.readBelow());
    }

    int placesMax() {
      return PLACES_PER_JOB * jobsMax;
    }
  }

  private final ShardStore store;
  private final StoreReads reads;
  private final Proposals proposals;
  private final Fronts fronts;
  private final ArrayDeque<Front> waiting = new ArrayDeque<>();
  private int batches;

  FrontReads(ShardStore store, Proposals proposals, Fronts fronts) {
    this.store = store;
    this.proposals = proposals;
    this.fronts = fronts;
    reads = new StoreReads(store).promptly();
  }

  /** The front must not be whole. It may still lack what is wanted when {@code done} runs. */
  void readOn(Front front, Runnable done) {
    if (!front.awaitRead(done)) {
      return;
    }
    // No budget frees a front that waits here, so those that hold many jobs must not.
    if (front.jobs().size() > JOBS_WAITING_MAX && front.wasRead()) {
      waiting.addFirst(front);
    } else {
      waiting.addLast(front);
    }
  }

  boolean isBehind() {
    return waiting.size() >= JOBS_PER_BATCH;
  }

  void flush() {
    while (!waiting.isEmpty() && (batches == 0 || (batches < BATCHES_MAX && isBehind()))) {
      List<Read> batch = new ArrayList<>();
      for (int jobs = 0; jobs < JOBS_PER_BATCH && !waiting.isEmpty(); ) {
        Front front = waiting.remove();
        int jobsMax = fronts.concurrencyOf(front.line()) + front.jobsToReadAhead();
        batch.add(new Read(front, fronts.unread(front), fronts.coldBelow(), jobsMax));
        jobs += jobsMax;
      }
      batches++;
      store.gate().run(Pool.PROMPT_READ, () -> list(batch), this::find);
    }
  }

  /** Blocks. */
  private static List<Read> list(List<Read> batch) throws IOException {
    for (Read read : batch) {
      read.listed = Places.ofLine(read.tables, read.from, read.placesMax());
    }
    return batch;
  }

  private void find(List<Read> batch) {
    LongArrayList wanted = new LongArrayList();
    for (Read read : batch) {
      choose(read);
      read.chosen.forEachOrderedLong(wanted::addLong);
    }
    reads.find(wanted.toLongArray(), found -> end(batch, found));
  }

  private void choose(Read read) {
    if (read.listed.length == read.placesMax()) {
      read.to = Math.min(read.to, read.listed[read.listed.length - 1] + 1);
    }
    for (long sequence : read.listed) {
      if (sequence < read.to && store.cold().isInLine(sequence)) {
        if (read.chosen.size() == read.jobsMax) {
          read.to = sequence;
          return;
        }
        read.chosen.addLong(sequence);
      }
    }
  }

  private void end(List<Read> batch, Map<Long, JobRef> found) {
    batches--;
    List<Runnable> waiters = new ArrayList<>();
    for (Read read : batch) {
      Front front = read.front;
      read.chosen.forEachOrderedLong(sequence -> {
        JobRef job = proposals.current(found.get(sequence));
        if (job != null && job.isInLine()) {
          front.put(job);
        }
      });
      waiters.addAll(front.endRead(read.to));
      fronts.wasRead(front);
    }
    waiters.forEach(Runnable::run);
  }
}
