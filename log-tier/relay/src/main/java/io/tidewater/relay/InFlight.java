package io.tidewater.relay;

import io.tidewater.log.life.JobState;
import io.tidewater.log.life.JobState.Ending;
import io.tidewater.log.life.JobState.Owing;
import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.StoreReads;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.platform.Invariant;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.RelayMessage.Held;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/** The shard's jobs that are at dispatchers. An unfinished job is either here or in its lane. */
final class InFlight {
  private final ShardStore store;
  private final Lanes lanes;
  private final LeftLeases leftLeases;
  private final Long2ObjectHashMap<Dispatched> bySequence = new Long2ObjectHashMap<>();
  private boolean lookingUp;

  InFlight(ShardStore store, Lanes lanes, LeftLeases leftLeases) {
    this.store = store;
    this.lanes = lanes;
    this.leftLeases = leftLeases;
  }

  boolean contains(long sequence) {
    return bySequence.containsKey(sequence);
  }

  @Nullable Dispatched get(long sequence) {
    return bySequence.get(sequence);
  }

  /** Null unless this session has the job. */
  @Nullable Dispatched heldBy(Session session, long sequence) {
    Dispatched out = bySequence.get(sequence);
    return out != null && out.session().equals(session) ? out : null;
  }

  Dispatched add(Session session, QueueLanes queue, JobRef job) {
    return add(job.sequence(), new Dispatched(session, queue, job.name(), job));
  }

  private Dispatched add(long sequence, Dispatched out) {
    Invariant.check(
        bySequence.put(sequence, out) == null, "a job is at one dispatcher at most", out.session());
    out.session().jobAdded();
    out.queue().countInFlight(1);
    return out;
  }

  /** Takes over a job that a dispatcher says it holds. False if it must drop it. */
  boolean adopt(Session session, Held held) {
    long sequence = held.sequence();

    if (contains(sequence) || !store.contains(sequence)) {
      Dispatched known = heldBy(session, sequence);
      if (known != null) {
        known.markFromEarlierRound();
      }
      return known != null;
    }
    JobRef resident = store.resident(sequence);
    lanes.remove(resident);
    TypeName name = held.name().forTenant(null);
    var out = new Dispatched(session, lanes.queue(name.queue()), name, resident);

    add(sequence, out).markFromEarlierRound();
    return true;
  }

  /** Of a cold job that was taken over, only the index has the hash and the lease. */
  void lookUpInherited(StoreReads reads) {
    if (lookingUp) {
      return;
    }
    lookingUp = true;
    reads.find(
        select(out -> out.lastSeen() == null),
        found -> {
          lookingUp = false;
          for (JobRef job : found.values()) {
            Optional.ofNullable(get(job.sequence())).ifPresent(out -> out.foundAs(job));
          }
        });
  }

  /** The job has left the shard. Returns whether it was here. */
  boolean finished(long sequence) {
    Dispatched out = bySequence.get(sequence);
    if (out != null) {
      remove(sequence, out, !out.isCompleting());
    }
    return out != null;
  }

  /**
   * The job must not start as the session's dispatcher has it. One that is ending stays there until
   * the shard knows whether it has started, and under what lease.
   */
  void withdraw(Session session, JobRef job) {
    JobState state = job.state();
    if (state instanceof Owing || (state instanceof Ending ending && ending.lease() != null)) {
      finished(job.sequence());
    } else {
      session.jobReplaced(job.sequence());
    }
  }

  /** Puts a job back among the waiting, if this session has it. Its dispatcher is not told. */
  void takeBack(Session session, long sequence) {
    Dispatched out = heldBy(session, sequence);
    if (out != null) {
      takeBack(sequence, out, false);
    }
  }

  /** Puts these jobs back among the waiting, and has their dispatchers drop them. */
  void revoke(Predicate<Dispatched> test) {
    for (long sequence : select(test)) {
      takeBack(sequence, Objects.requireNonNull(bySequence.get(sequence)), true);
    }
  }

  private void takeBack(long sequence, Dispatched out, boolean tellDispatcher) {
    remove(sequence, out, tellDispatcher);
    out.clearMark();
    JobRef resident = store.resident(sequence);
    JobRef sent = out.job();

    if (resident != null) {
      lanes.add(resident);
      leftLeases.note(resident);
    } else if (sent != null) {
      lanes.addCold(sent);
      leftLeases.note(sent);
    } else {
      out.queue().lane(out.lane()).rewind(true, true);
    }
  }

  private void remove(long sequence, Dispatched out, boolean tellDispatcher) {
    bySequence.remove(sequence);
    out.session().jobRemoved(sequence, tellDispatcher);
    out.queue().countInFlight(-1);
  }

  /** The numbers of the jobs that pass a test. */
  long[] select(Predicate<Dispatched> test) {
    LongArrayList found = new LongArrayList();
    bySequence.forEachLong((sequence, out) -> {
      if (test.test(out)) {
        found.addLong(sequence);
      }
    });
    return found.toLongArray();
  }

  /**
   * Recalls the jobs whose queues now feed other dispatchers, where their workers have gone too.
   */
  void recallMisplaced() {
    Set<Session> losers = new LinkedHashSet<>();
    for (Dispatched out : bySequence.values()) {
      if (out.session().isOpen()
          && out.queue().feedsAnother(out.session())
          && !out.queue().letsDrain(out.session())
          && out.markRecalled()) {
        losers.add(out.session());
        Optional.ofNullable(out.job()).ifPresent(leftLeases::note);
      }
    }
    losers.forEach(Session::recall);
  }
}
