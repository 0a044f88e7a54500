package io.tidewater.log.salvage;

import io.tidewater.log.copy.LogMessage.FinishAnswer;
import io.tidewater.log.copy.LogMessage.FinishQuery;
import io.tidewater.log.copy.Provenance;
import io.tidewater.log.lead.ShardLeader;
import io.tidewater.log.life.JobState;
import io.tidewater.log.store.Sequences;
import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.entry.Changes;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.platform.Platform;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.agrona.collections.LongArrayList;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The first task of the first leader after an accepted loss: it removes the jobs that set-aside
 * files record as finished. The shard must serve nobody meanwhile, as a producer that was told
 * {@code duplicate} would count on such a job. Nor may a salvage begin, which deletes those files.
 */
public final class LostFinishes {
  private static final int JOBS_PER_QUERY = 4_096;
  private static final long ASK_EVERY_MILLIS = 100;
  private static final long SILENCE_MILLIS = 2_000;
  private static final Logger LOG = LoggerFactory.getLogger(LostFinishes.class);

  private record Asked(FinishQuery query, long heardAtMillis) {}

  private final ShardLeader leader;
  private final ShardStore store;
  private final Platform platform;
  private final Provenance.OldHistory own;
  private final Map<Integer, Asked> awaited = new TreeMap<>();

  /** The nodes whose old logs end in {@link #latestTerm}. Any other may be a deposed leader's. */
  private final List<Integer> witnesses = new ArrayList<>();

  private long latestTerm;
  private long askAtMillis = Long.MIN_VALUE;
  private int removals;
  private boolean begun;

  public LostFinishes(ShardLeader leader, Provenance.OldHistory own, Platform platform) {
    this.leader = leader;
    this.own = own;
    this.platform = platform;
    store = leader.store();
    latestTerm = own.lastTerm();
  }

  /** Returns whether it has ended. */
  public boolean tick(Collection<Integer> nodes) {
    if (!begun) {
      begun = true;
      nodes.forEach(node -> ask(node, new long[0]));
    } else if (now() >= askAtMillis) {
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
    return awaited.isEmpty() && removals == 0;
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
    removals++;
    leader
        .reads()
        .find(
            finished,
            jobs -> {
              LongArrayList records = new LongArrayList();
              for (JobRef job : jobs.values()) {
                // A replaced payload is finished too, and so is a job that a split has taken.
                if (job.state() instanceof JobState.Whole
                    && job.hash() <= lastHash
                    && leader.owns(job.hash())) {
                  records.addLong(job.sequence());
                  Stream.ofNullable(job.version()).forEach(records::add);
                }
              }
              Runnable next =
                  () -> {
                    removals--;
                    done.run();
                  };
              if (records.isEmpty()) {
                next.run();
              } else {
                var changes =
                    new Changes(
                        List.of(), records.toLongArray(), List.of(), List.of(), store.range(), 0);
                leader.proposeImport(List.of(), changes, next);
              }
            });
  }

  private long now() {
    return platform.clock().monotonicMillis();
  }
}
