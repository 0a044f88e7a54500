package io.tidewater.log.copy;

import io.tidewater.consensus.Checkpoint;
import io.tidewater.consensus.Group;
import io.tidewater.log.copy.LogMessage.Page;
import io.tidewater.log.copy.LogMessage.PageRequest;
import io.tidewater.log.store.Sequences;
import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.StoreReads;
import io.tidewater.log.store.entry.Changes;
import io.tidewater.log.store.entry.JobRecords;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.entry.Note;
import io.tidewater.log.store.finished.Screening;
import io.tidewater.log.store.index.Bitmaps;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Answers a {@link PageRequest} from a store that keeps changing meanwhile. */
public final class PageSource {
  private static final int JOBS_PER_PAGE = 4_096;

  /** Keeps SQS calls to a small part of a page. */
  private static final int BYTES_PER_CALL = 128;

  private final ShardStore store;
  private final Group group;
  private final StoreReads reads;
  private final Sequences sequences;

  public PageSource(ShardStore store, Group group) {

    this.group = group;
    this.store = store;
    reads = new StoreReads(store);
    sequences = new Sequences(store);
  }

  public void serve(PageRequest request, int pageBytes, Consumer<Page> reply) {
    long from = request.from();
    long end =
        request.wantJobs()
            ? store.nextSequence()
            : Math.min(store.nextSequence(), request.haveBelow());
    long lacksFrom = Math.max(from, request.haveBelow());
    long callsEnd = store.sqsCalls().endOfSpan(lacksFrom, Math.ceilDiv(pageBytes, BYTES_PER_CALL));
    long to = Math.max(from, Math.min(Math.min(end, callsEnd), sequences.endOfStretch(from)));
    long[] changed =
        sequences.changedSince(
            request.sinceIndex(), from, Math.min(to, request.haveBelow()), JOBS_PER_PAGE);
    to = endAfter(changed, to);
    long[] lacking = sequences.list(Sequences.Kind.ALL, lacksFrom, to, JOBS_PER_PAGE);
    Draft draft = new Draft(request, group.applied(), store.range(), end, endAfter(lacking, to));
    long[] wanted = LongStream.concat(Arrays.stream(changed), Arrays.stream(lacking)).toArray();
    reads.find(
        wanted,
        found -> {
          List<JobRef> jobs = draft.fit(wanted, found, request.scale() * pageBytes);
          reads.loadRecords(
              jobs.stream().filter(job -> job.sequence() >= request.haveBelow()).toList(),
              records ->
                  store
                      .sqsCalls()
                      .read(
                          lacksFrom,
                          draft.to,
                          sends ->
                              draft.readFinished(
                                  () -> reply.accept(draft.finish(jobs, records, sends)))));
        });
  }

  private static long endAfter(long[] listed, long to) {
    return listed.length == JOBS_PER_PAGE ? listed[JOBS_PER_PAGE - 1] + 1 : to;
  }

  /** A page whose end moves down as its size, and any damage, become known. */
  private final class Draft {
    private final PageRequest request;
    private final Checkpoint place;
    private final Changes.@Nullable Range range;
    private final long end;
    private final long finishedEnd = store.finished().nextNumber();
    private long to;
    private int bytesLeft;
    private Note.@Nullable Ended finished;
    private @Nullable Screening screening;

    Draft(PageRequest request, Checkpoint place, Changes.@Nullable Range range, long end, long to) {
      this.request = request;
      this.place = place;
      this.range = range;
      this.end = end;
      this.to = to;
      screening = request.screening();
    }

    List<JobRef> fit(long[] wanted, Map<Long, JobRef> found, int pageBytes) {
      List<JobRef> jobs = new ArrayList<>();
      long bytes = 0;
      for (long sequence : wanted) {
        JobRef job = found.get(sequence);
        if (bytes >= pageBytes) {
          to = sequence;
          break;
        }
        if (job != null && job.hash() >= request.firstHash()) {
          jobs.add(job);
          bytes +=
              (sequence >= request.haveBelow() ? job.length() : 0)
                  + (job.status() == null && sequence >= request.haveBelow()
                      ? 64
                      : job.encodedBytes());
        }
      }
      bytesLeft = (int) Math.max(pageBytes / 2, pageBytes - bytes);
      return jobs;
    }

    void readFinished(Runnable done) {
      long from = Objects.requireNonNullElse(request.finishedBelow(), 0L);
      if (to < end || !request.wantJobs() || from >= finishedEnd) {
        done.run();
        return;
      }
      store
          .finished()
          .read(
              from,
              request.screening(),
              bytesLeft,
              hash -> hash >= request.firstHash(),
              (read, screened) -> {
                finished = read;
                screening = screened;
                // After a split, every replica of the parent discards what the child should have.
                if (request.asker() == request.shard() || !store.finished().mayRegainFrom(from)) {
                  done.run();
                }
              });
    }

    Page finish(List<JobRef> jobs, Map<Long, byte[]> loaded, List<Note.SqsSend> sends) {
      List<byte[]> records = new ArrayList<>();
      List<JobRef> statuses = new ArrayList<>();
      for (JobRef job : jobs) {
        if (job.sequence() >= request.haveBelow()) {
          byte[] record = loaded.get(job.sequence());
          if (record == null && store.isRuined(job.sequence())) {
            record = JobRecords.placeholderOf(job);
          }
          if (record == null) {
            to = job.sequence();
            break;
          }
          records.add(record);
        }
        if (job.status() != null) {
          statuses.add(job);
        } else if (job.sequence() < request.haveBelow()) {
          // It has had its turn, and the asker may still have it as blocked.
          statuses.add(job.with(job.statusOrInitial()));
        }
      }
      byte[] present = Bitmaps.toBytes(sequences.bitmap(request.from(), to));
      List<Note> notes =
          new ArrayList<>(sends.stream().filter(send -> send.sequence() < to).toList());
      List<Note> ending = null;
      if (finished != null) {
        notes.add(finished);
      }
      if (to >= end && (finished == null || finished.below() >= finishedEnd)) {
        notes.addAll(store.finished().keptQueues());
        ending =
            request.asker() == request.shard()
                ? store.notes().rows()
                : store.notes().rowsForChildOfSplit();
      }
      return new Page(
          request.asker(),
          request.id(),
          request.from(),
          to,
          end,
          place,
          group.applied().index(),
          present,
          records,
          statuses,
          range,
          ending,
          notes,
          screening);
    }
  }
}
