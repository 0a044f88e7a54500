package io.tidewater.log.lead.order;

import io.tidewater.log.lead.HashRange;
import io.tidewater.log.lead.Proposals;
import io.tidewater.log.lead.ShardLeader;
import io.tidewater.log.lead.Transitions;
import io.tidewater.log.life.JobEvent.Redelay;
import io.tidewater.log.store.FilteredScan;
import io.tidewater.log.store.Sequences;
import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.StoreReads;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.protocol.Clock;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.SqsLabels;
import io.tidewater.protocol.SqsMessage;
import io.tidewater.protocol.TypeName;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Passes over the FIFO messages that wait out their queue's delay. As in SQS, a new delay applies
 * to them. It also counts those behind another of their group, which a tally knows only as blocked.
 */
public final class FifoDelays {
  private static final int JOBS_PER_STEP = 256;
  private static final int BYTES_PER_READ = 1 << 20;
  private static final long REST_MILLIS_MIN = 500;

  private final ShardStore store;
  private final StoreReads reads;
  private final Proposals proposals;
  private final Transitions transitions;
  private final HashRange hashRange;
  private final Supplier<ShardLeader.Listener> relay;
  private final Clock clock;

  /** By queue, as the last whole pass applied them. */
  private Map<String, Long> applied = Map.of();

  /** A delay may change and change back between two passes. */
  private final Set<String> changedSincePass = new HashSet<>();

  private Map<String, Long> seen = Map.of();
  private long seenMapVersion;

  private Map<TypeName, NavigableMap<Long, Long>> blockedByDueSecond = Map.of();
  private long restsUntilMillis = Long.MIN_VALUE;

  /** The next step of a pass, which takes one a tick. */
  private @Nullable Runnable next;

  public FifoDelays(
      ShardStore store,
      Proposals proposals,
      Transitions transitions,
      HashRange hashRange,
      Supplier<ShardLeader.Listener> relay,
      Clock clock) {
    this.store = store;
    this.proposals = proposals;
    this.transitions = transitions;
    this.hashRange = hashRange;
    this.relay = relay;
    this.clock = clock;
    reads = new StoreReads(store);
  }

  public Map<TypeName, Long> blockedAndNotDue() {
    Map<TypeName, Long> byLane = new HashMap<>();
    long second = clock.wallMillis() / 1_000;
    blockedByDueSecond.forEach((name, bySecond) ->
        bySecond
            .tailMap(second, false)
            .values()
            .forEach(jobs -> byLane.merge(name, jobs, Long::sum)));
    return byLane;
  }

  public void tick() {
    Map<String, Long> delays = transitions.policies().fifoDelays();
    long version = transitions.policies().topology().map().version();
    if (version != seenMapVersion) {
      boolean missedAMap = version != seenMapVersion + 1;
      delays.keySet().stream()
          .filter(queue -> missedAMap || !Objects.equals(delays.get(queue), seen.get(queue)))
          .forEach(changedSincePass::add);
      seenMapVersion = version;
      seen = delays;
    }
    if (next != null) {
      Runnable step = next;
      next = null;
      step.run();
    } else if (!delays.isEmpty() && clock.monotonicMillis() >= restsUntilMillis) {
      applied = new HashMap<>(applied);
      applied.keySet().removeAll(changedSincePass);
      changedSincePass.clear();
      new Pass(delays).begin();
    }
  }

  private final class Pass {
    private final Map<String, Long> delays;
    private final Map<String, Long> before = applied;
    private final Map<TypeName, NavigableMap<Long, Long>> counts = new HashMap<>();
    private final long beganAtMillis = clock.monotonicMillis();
    private final long end = proposals.nextSequence();

    Pass(Map<String, Long> delays) {
      this.delays = delays;
    }

    void begin() {
      restsUntilMillis = Long.MAX_VALUE;
      if (delays.keySet().stream().noneMatch(this::covers)) {
        finish();
      } else if (delays.equals(before)) {
        scanFrom(0);
      } else {
        // Sends under the old delay may still be on their way to the log.
        proposals.afterCommit(() -> scanFrom(0));
      }
    }

    private boolean covers(String queue) {
      return delays.getOrDefault(queue, 0L) > 0 || hasChanged(queue);
    }

    private boolean hasChanged(String queue) {
      Long delay = delays.get(queue);
      return delay != null && !delay.equals(before.get(queue));
    }

    private void scanFrom(long from) {
      if (from >= end) {
        finish();
        return;
      }
      new FilteredScan(
              store,
              Sequences.Kind.NOT_DEAD_WITH_STATUS,
              name -> covers(name.queue()),
              null,
              JOBS_PER_STEP)
          .list(
              from,
              end,
              listed ->
                  reads.find(
                      listed.sequences(),
                      found -> {
                        List<JobRef> jobs =
                            found.values().stream()
                                .filter(job -> hashRange.serves(job.hash()))
                                .toList();
                        jobs.stream().filter(JobRef::isBlocked).forEach(this::count);
                        redelay(
                            jobs.stream().filter(this::mayBeOutdated).toList(),
                            () -> next = () -> scanFrom(listed.next()));
                      }));
    }

    private void count(JobRef job) {
      if (job.dueAtMillis() > clock.wallMillis()) {
        // Only another interface's job can be due later, and the cap bounds the map.
        long dueAt =
            Math.min(job.dueAtMillis(), clock.wallMillis() + 1_000 * SqsLabels.DELAY_SECONDS_MAX);
        counts
            .computeIfAbsent(job.name(), _ -> new TreeMap<>())
            .merge(Math.ceilDiv(dueAt, 1_000), 1L, Long::sum);
      }
    }

    private boolean mayBeOutdated(JobRef job) {
      return hasChanged(job.name().queue()) && transitions.decide(job, eventFor(job)).accepted();
    }

    private Redelay eventFor(JobRef job) {
      // The clock rounds down, so a delay gains a millisecond in order never to end early.
      return new Redelay(job.enqueuedAtMillis() + delays.getOrDefault(job.name().queue(), 0L) + 1);
    }

    /** Only its record tells a message from a job that has a delay of its own. */
    private void redelay(List<JobRef> jobs, Runnable done) {
      if (jobs.isEmpty()) {
        done.run();
        return;
      }
      int count = 0;
      for (long bytes = 0; count < jobs.size() && bytes < BYTES_PER_READ; count++) {
        bytes += jobs.get(count).length();
      }
      List<JobRef> some = jobs.subList(0, count);
      reads.load(
          some,
          loaded ->
              reads.find(
                  some.stream().mapToLong(JobRef::sequence).toArray(),
                  found -> {
                    found.values().forEach(job -> redelay(job, loaded));
                    redelay(jobs.subList(some.size(), jobs.size()), done);
                  }));
    }

    private void redelay(JobRef job, Map<Long, Job> loaded) {
      Job record = loaded.get(job.sequence());
      if (record != null
          && record.headers().containsKey(SqsMessage.ID_HEADER)
          && hashRange.serves(job.hash())
          && !relay.get().mayBeDispatched(job.sequence())) {
        transitions.apply(job, eventFor(job));
      }
    }

    private void finish() {
      applied = delays;
      blockedByDueSecond = counts;
      long now = clock.monotonicMillis();
      restsUntilMillis = now + Math.max(REST_MILLIS_MIN, now - beganAtMillis);
    }
  }
}
