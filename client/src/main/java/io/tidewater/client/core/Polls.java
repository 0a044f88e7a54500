package io.tidewater.client.core;

import io.tidewater.protocol.Limits;
import io.tidewater.protocol.message.WorkerReply;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The open polls, and which dispatcher each queue's jobs have lately come from. */
final class Polls implements Part {
  /** Shards may be feeding both dispatchers, so the one out of favour is tried this often. */
  private static final long GLANCE_MILLIS = 100;

  private static final int QUEUES_MAX = 4_096;

  /** A glance does not wait. */
  record Choice(Peer dispatcher, boolean glance) {}

  private static final class Habit {
    private int dispatcher;
    private long glanceAtMillis;
  }

  private final Cluster cluster;
  private final Settlements settlements;
  private final Set<Poll> open = new LinkedHashSet<>();
  private final Map<String, Habit> habits = new HashMap<>();

  Polls(Cluster cluster, Settlements settlements) {
    this.cluster = cluster;
    this.settlements = settlements;
  }

  Poll start(Demand demand, long waitMillis) {
    Poll poll = new Poll(this, cluster, demand, Math.min(waitMillis, Limits.DELAY_MILLIS_MAX));
    String problem = waitMillis < 0 ? "wait_ms must not be negative" : demand.check();
    if (problem != null) {
      poll.fail(new Failure(Failure.INVALID, problem, false));
    } else {
      open.add(poll);
      poll.begin();
    }
    return poll;
  }

  Choice choose(String queue, List<Peer> live) {
    Habit habit = habits.get(queue);
    if (habit == null || live.size() == 1 || cluster.topology().widthOf(queue) > 1) {
      return new Choice(live.get(0), false);
    }
    int favoured = live.get(1).id == habit.dispatcher ? 1 : 0;
    long now = cluster.scheduler.now();
    if (now < habit.glanceAtMillis) {
      return new Choice(live.get(favoured), false);
    }
    habit.glanceAtMillis = now + GLANCE_MILLIS;
    return new Choice(live.get(1 - favoured), true);
  }

  void delivered(String queue, Peer dispatcher) {
    Habit habit = habits.get(queue);
    if (habit == null) {
      if (habits.size() >= QUEUES_MAX) {
        habits.clear();
      }
      habit = new Habit();
      habit.glanceAtMillis = cluster.scheduler.now() + GLANCE_MILLIS;
      habits.put(queue, habit);
    }
    habit.dispatcher = dispatcher.id;
  }

  void release(List<WorkerReply.Delivery> jobs) {
    settlements.release(jobs);
  }

  void remove(Poll poll) {
    open.remove(poll);
  }

  @Override
  public void reconsider() {
    List.copyOf(open).forEach(Poll::advance);
  }

  @Override
  public void flush() {}

  @Override
  public void abandon(String code, String reason) {
    List.copyOf(open).forEach(poll -> poll.fail(new Failure(code, reason, false)));
  }
}
