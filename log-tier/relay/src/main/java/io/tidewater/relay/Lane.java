package io.tidewater.relay;

import io.tidewater.log.store.JobRef;
import io.tidewater.log.store.Position;
import io.tidewater.log.store.SortedLongs;
import io.tidewater.protocol.TypeName;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Where one type's undispatched jobs wait in one shard. Resident jobs are listed. Cold ones are
 * only two cursors into the index, so a lane's memory does not grow with its backlog.
 */
final class Lane {
  /** No waiting cold job of its kind lies before {@code from}. */
  static final class Cursor {
    Position from = Position.END;
    private Position rewoundTo = Position.END;

    void rewind(Position to) {
      from = from.min(to);
      rewoundTo = rewoundTo.min(to);
    }

    Position beginRead() {
      rewoundTo = Position.END;
      return from;
    }

    /** A job may have come back behind the cursor while the read ran. */
    void endRead(Position next) {
      from = next.min(rewoundTo);
    }
  }

  final QueueRelay queue;
  final TypeName name;
  private final SortedLongs residentPlain = new SortedLongs();
  private final TreeSet<JobRef> residentTimed = new TreeSet<>(JobRef.BY_DUE_TIME);
  final Cursor coldPlain = new Cursor();
  final Cursor coldTimed = new Cursor();

  /** Pulls that wait for the read in progress, which is the first. */
  final ArrayDeque<Puller> pulls = new ArrayDeque<>(2);

  /** Fresh jobs stay in the log. */
  boolean held;

  /** The dispatcher knows that jobs wait here. */
  boolean announced;

  /** When the job at the plain cursor fell due, or 0 if that is not known. */
  long coldPlainDueAtMillis;

  long readAtMillis = Long.MIN_VALUE;

  Lane(QueueRelay queue, TypeName name) {
    this.queue = queue;
    this.name = name;
  }

  void add(JobRef job) {
    if (job.status() == null) {
      residentPlain.add(job.sequence());
    } else {
      residentTimed.add(job);
    }
    if (!announced || job.status() != null || residentPlain.first() == job.sequence()) {
      changed();
    }
  }

  void remove(JobRef job) {
    if (take(job) && nextDueAtMillis() > 0) {
      changed();
    }
  }

  /** Like {@link #remove}, for a caller that then calls {@link #changed}. */
  boolean take(JobRef job) {
    return job.status() == null ? residentPlain.remove(job.sequence()) : residentTimed.remove(job);
  }

  @Nullable JobRef firstResidentPlain() {
    return residentPlain.isEmpty()
        ? null
        : Objects.requireNonNull(queue.relay.leader.store().resident(residentPlain.first()));
  }

  @Nullable JobRef firstResidentTimed() {
    return residentTimed.isEmpty() ? null : residentTimed.first();
  }

  /** The job waits, and only the index describes it. */
  void evict(JobRef job) {
    take(job);
    Position position = Position.of(job);
    if (job.status() == null && position.compareTo(coldPlain.from) < 0) {
      coldPlainDueAtMillis = job.atMillis();
    }
    (job.status() == null ? coldPlain : coldTimed).rewind(position);
    if (!announced) {
      changed();
    }
  }

  void evictPlainThrough(long lastSequence) {
    JobRef first = firstResidentPlain();
    if (first != null && first.sequence() <= lastSequence) {
      evict(first);
      residentPlain.removeThrough(lastSequence);
    }
  }

  void rewind(boolean plain, boolean timed) {
    coldPlain.rewind(plain ? Position.START : Position.END);
    coldTimed.rewind(timed ? Position.START : Position.END);
    changed();
  }

  /** When a job may next be due: 0 for now, {@link Long#MAX_VALUE} for never. */
  long nextDueAtMillis() {
    if (!residentPlain.isEmpty() || !coldPlain.from.equals(Position.END)) {
      return 0;
    }
    return Math.min(
        coldTimed.from.atMillis(),
        residentTimed.isEmpty() ? Long.MAX_VALUE : residentTimed.first().atMillis());
  }

  /** 0 if no job is due, or if the lane has not been read yet. */
  long oldestDueAtMillis(long nowMillis) {
    long oldest = Long.MAX_VALUE;
    if (!coldPlain.from.equals(Position.END) && coldPlainDueAtMillis > 0) {
      oldest = coldPlainDueAtMillis;
    } else if (!residentPlain.isEmpty()) {
      oldest = Objects.requireNonNull(firstResidentPlain()).atMillis();
    }
    if (coldTimed.from.atMillis() > 0) {
      oldest = Math.min(oldest, coldTimed.from.atMillis());
    }
    if (!residentTimed.isEmpty()) {
      oldest = Math.min(oldest, residentTimed.first().atMillis());
    }
    return oldest <= nowMillis ? oldest : 0;
  }

  boolean isIdle() {
    return !held && !announced && pulls.isEmpty() && nextDueAtMillis() == Long.MAX_VALUE;
  }

  void changed() {
    queue.relay.alarms().changed(this);
  }
}
