package io.tidewater.log.salvage;

import io.tidewater.log.copy.LogMessage.FinishAnswer;
import io.tidewater.log.copy.LogMessage.FinishQuery;
import io.tidewater.log.lead.ShardLeader;
import io.tidewater.log.life.JobState;
import io.tidewater.log.store.Sequences;
import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.entry.Changes;
import io.tidewater.log.store.entry.Changes.OldHistory;
import io.tidewater.log.store.entry.Changes.Resumption;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.MadeId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A shard's first task after an accepted loss: it removes the jobs that set-aside files record as
 * finished. The shard must serve nobody meanwhile, as a producer that was told {@code duplicate}
 * would count on such a job. Nor may a salvage begin, which deletes those files. The task stays in
 * the shard's range until it is done, so any leader takes it up.
 */
public final class LostFinishes {
  private static final int JOBS_PER_QUERY = 4_096;
  private static final long ASK_EVERY_MILLIS = 100;
  private static final long SILENCE_MILLIS = 2_000;
  private static final Logger LOG = LoggerFactory.getLogger(LostFinishes.class);

  private enum Stage {
    NEW,
    ASKING,
    CLEARED
  }

  private record Asked(FinishQuery query, long heardAtMillis) {}

  private final ShardLeader leader;
  private final ShardStore store;
  private final Platform platform;
  private final long epoch;
  private final OldHistory own;
  private final Map<Integer, Asked> awaited = new TreeMap<>();

  /** The nodes whose old logs end in {@link #latestTerm}. Any other may be a deposed leader's. */
  private final List<Integer> witnesses = new ArrayList<>();

  private long latestTerm;
  private long askAtMillis = Long.MIN_VALUE;
  private int uncommitted;
  private Stage stage = Stage.NEW;

  private LostFinishes(ShardLeader leader, long epoch, OldHistory own, Platform platform) {
    this.leader = leader;
    this.epoch = epoch;
    this.own = own;
    this.platform = platform;
    store = leader.store();
    latestTerm = own.lastTerm();
  }

  /**
   * For a new leader: the task that the loss has just made, or that an earlier leader has left.
   *
   * @param justEnded null unless this is the first leader to change anything since a loss
   */
  public static @Nullable LostFinishes ifDue(
      ShardLeader leader, long epoch, @Nullable OldHistory justEnded, Platform platform) {
    if (justEnded != null) {
      var task = new LostFinishes(leader, epoch, justEnded, platform);
      task.record(justEnded);
      return task;
    }
    Changes.Range range = leader.store().range();
    Resumption logged = range == null ? null : range.resumption();
    return logged == null || logged.epoch() != epoch || logged.unchecked() == null
        ? null
        : new LostFinishes(leader, epoch, logged.unchecked(), platform);
  }

  /** Returns whether it has ended. */
  public boolean tick(Collection<Integer> nodes) {
    if (uncommitted > 0 && stage != Stage.ASKING) {
      return false;
    }
    switch (stage) {
      case NEW -> {
        stage = Stage.ASKING;
        nodes.forEach(node -> ask(node, new long[0]));
      }
      case ASKING -> {
        pursue();
        if (awaited.isEmpty() && uncommitted == 0) {
          stage = Stage.CLEARED;
          record(null);
        }
      }
      case CLEARED -> {
        return true;
      }
    }
    return false;
  }

  private void record(@Nullable OldHistory unchecked) {
    var resumption = new Resumption(epoch, store.nextSequence(), unchecked);
    Changes.Range range = Objects.requireNonNull(store.range()).resuming(resumption);
    uncommitted++;
    propose(new long[0], range, () -> uncommitted--);
  }

  private void propose(long[] finished, Changes.@Nullable Range range, Runnable committed) {
    var changes = new Changes(List.of(), finished, List.of(), List.of(), range, 0);
    leader.proposeImport(List.of(), changes, committed);
  }

  private void pursue() {
    if (now() >= askAtMillis) {
      askAtMillis = now() + ASK_EVERY_MILLIS;
      awaited.values().removeIf(asked -> now() - asked.heardAtMillis > SILENCE_MILLIS);
      awaited.forEach((node, asked) -> platform.network().send(node, asked.query));
    }
    if (awaited.isEmpty() && !witnesses.isEmpty()) {
      LOG.info(
          "Shard {} serves once nodes {} have said what had finished", store.shard(), witnesses);
      witnesses.forEach(node -> askFrom(node, 0));
      witnesses.clear();
    }
  }

  private void askFrom(int node, long from) {
    // A later leader may have given the numbers of an uncommitted tail to other jobs.
    long below = latestTerm == own.lastTerm() ? store.nextSequence() : own.committedBelow();
    long[] sequences = new Sequences(store).list(Sequences.Kind.ALL, from, below, JOBS_PER_QUERY);
    if (sequences.length > 0) {
      ask(node, sequences);
    }
  }

  private void ask(int node, long[] sequences) {
    var query = new FinishQuery(store.shard(), platform.random().nextLong(), latestTerm, sequences);
    awaited.put(node, new Asked(query, now()));
    platform.network().send(node, query);
  }

  public void receive(int node, FinishAnswer answer) {
    Asked asked = awaited.get(node);
    if (asked == null || asked.query.id() != answer.id()) {
      return;
    }
    long[] finished = answer.finished();
    if (finished == null) {
      awaited.put(node, new Asked(asked.query, now()));
      return;
    }
    awaited.remove(node);
    long[] sequences = asked.query.sequences();
    if (sequences.length > 0) {
      remove(finished, answer.lastHash(), () -> askFrom(node, sequences[sequences.length - 1] + 1));
    } else if (answer.lastTerm() >= latestTerm) {
      if (answer.lastTerm() > latestTerm) {
        witnesses.clear();
      }
      latestTerm = answer.lastTerm();
      witnesses.add(node);
    }
  }

  private void remove(long[] finished, long lastHash, Runnable done) {
    uncommitted++;
    leader
        .reads()
        .find(
            finished,
            jobs -> {
              LongArrayList records = new LongArrayList();
              for (JobRef job : jobs.values()) {
                // A replaced payload is finished too, and so is a job that a split has taken.
                // A part runs again, as its batch may lack an end that the files do not give.
                if (job.state() instanceof JobState.Whole
                    && !MadeId.mayBePart(job.hash())
                    && job.hash() <= lastHash
                    && leader.owns(job.hash())) {
                  records.addLong(job.sequence());
                  Stream.ofNullable(job.version()).forEach(records::add);
                }
              }
              Runnable next =
                  () -> {
                    uncommitted--;
                    done.run();
                  };
              if (records.isEmpty()) {
                next.run();
              } else {
                propose(records.toLongArray(), store.range(), next);
              }
            });
  }

  private long now() {
    return platform.clock().monotonicMillis();
  }
}
