package io.tidewater.client.core;

import io.tidewater.protocol.Delivery;
import io.tidewater.protocol.Limits;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjLongConsumer;

/** The open polls, and which dispatcher each queue's jobs have lately come from. */
final class Polls implements Part {
  /** Shards may be feeding both dispatchers, so now and then a poll gives neither a head start. */
  private static final long ASK_BOTH_MILLIS = 1_000;

  /** A cut link closes nothing, so only a probe tells it from an empty queue. */
  private static final long PROBE_MILLIS = 1_000;

  private static final int QUEUES_MAX = 4_096;

  private static final class Habit {
    private int dispatcher;
    private long askBothAtMillis;
  }

  final SentLists sentLists = new SentLists();

  private final Cluster cluster;
  private final Settlements settlements;
  private final Scheduler.Alarm nextProbes;
  private final Set<Poll> open = new LinkedHashSet<>();
  private final Map<String, Habit> habits = new HashMap<>();
  private final List<CompletableFuture<Boolean>> awaitingQuiet = new ArrayList<>(0);

  /** Calls to dispatchers and rounds of checks. Either may bring jobs after its poll has ended. */
  private int errands;

  Polls(Cluster cluster, Settlements settlements) {
    this.cluster = cluster;
    this.settlements = settlements;
    nextProbes = cluster.scheduler.alarm(this::probe);
  }

  private void probe() {
    if (!open.isEmpty()) {
      List.copyOf(open).forEach(Poll::probeQuietDispatchers);
      nextProbes.ringWithin(PROBE_MILLIS);
    }
  }

  Poll start(Demand demand, long waitMillis) {
    Poll poll = new Poll(this, cluster, demand, Math.min(waitMillis, Limits.DELAY_MILLIS_MAX));
    String problem = waitMillis < 0 ? "wait_ms must not be negative" : demand.check();
    if (problem != null) {
      poll.fail(new Failure(Failure.INVALID, problem, false));
    } else {
      add(poll);
      poll.advance();
    }
    return poll;
  }

  /** The one of two dispatchers that last had jobs. */
  Peer favourite(String queue, List<Peer> live) {
    Habit habit = habits.get(queue);
    return live.get(habit != null && live.get(1).id == habit.dispatcher ? 1 : 0);
  }

  boolean isTimeToAskBoth(String queue) {
    Habit habit = habits.get(queue);
    if (habit == null || cluster.scheduler.now() < habit.askBothAtMillis) {
      return false;
    }
    habit.askBothAtMillis = cluster.scheduler.now() + ASK_BOTH_MILLIS;
    return true;
  }

  void favour(List<Delivery> jobs) {
    String queue = jobs.get(0).job().queue();
    Habit habit = habits.get(queue);
    if (habit == null) {
      if (habits.size() >= QUEUES_MAX) {
        habits.clear();
      }
      habit = new Habit();
      habit.askBothAtMillis = cluster.scheduler.now() + ASK_BOTH_MILLIS;
      habits.put(queue, habit);
    }
    habit.dispatcher = jobs.get(0).lease().dispatcher();
  }

  void awaitChecks(List<Delivery> jobs, Freshness sent, ObjLongConsumer<List<Delivery>> ready) {
    beginErrand();
    cluster.scheduler.defer(
        () -> PolledJobs.await(jobs, sent, cluster.scheduler, settlements, ready, this::endErrand));
  }

  void beginErrand() {
    errands++;
  }

  void endErrand() {
    errands--;
    noteIfQuiet();
  }

  /** Completes once every job that may come has been handed over, or is being given back. */
  CompletableFuture<Boolean> quiet() {
    CompletableFuture<Boolean> quiet = new CompletableFuture<>();
    awaitingQuiet.add(quiet);
    noteIfQuiet();
    return quiet;
  }

  private void noteIfQuiet() {
    if (errands == 0 && !awaitingQuiet.isEmpty()) {
      awaitingQuiet.forEach(quiet -> cluster.scheduler.complete(quiet, true));
      awaitingQuiet.clear();
    }
  }

  /** Their dispatcher lost a race, and goes first in the next so that its jobs do not starve. */
  void giveBack(List<Delivery> jobs) {
    if (!jobs.isEmpty()) {
      favour(jobs);
      settlements.release(jobs);
    }
  }

  void add(Poll poll) {
    open.add(poll);
    nextProbes.ringWithin(PROBE_MILLIS);
  }

  void remove(Poll poll) {
    open.remove(poll);
  }

  @Override
  public void reconsider() {
    List.copyOf(open).forEach(Poll::advance);
  }

  @Override
  public boolean hasBeenUsed() {
    return false;
  }

  @Override
  public void flush() {}

  @Override
  public void abandon(String code, String reason) {
    List.copyOf(open).forEach(poll -> poll.fail(new Failure(code, reason, false)));
  }
}
