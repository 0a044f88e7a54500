package io.tidewater.dispatch.peers;

import io.tidewater.dispatch.catalog.Catalog;
import io.tidewater.dispatch.policy.Backoff;
import io.tidewater.dispatch.state.Agenda;
import io.tidewater.dispatch.state.Claim;
import io.tidewater.dispatch.state.JobQueue;
import io.tidewater.dispatch.state.JobType;
import io.tidewater.dispatch.state.Nanos;
import io.tidewater.dispatch.state.Pool;
import io.tidewater.platform.Network;
import io.tidewater.protocol.message.DispatchMessage.Briefing;
import io.tidewater.protocol.message.DispatchMessage.BriefingWanted;
import io.tidewater.protocol.message.DispatchMessage.Findings;
import io.tidewater.protocol.message.DispatchMessage.PoolLimit;
import io.tidewater.protocol.message.DispatchMessage.Shortage;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Lets a queue's dispatchers judge its types as one. Each has only its part of the slots, and would
 * otherwise spend them on trying every slow type for itself. And each would find that it gains by
 * sending more to an overloaded downstream, at the others' cost.
 *
 * <p>The peers form a tree. News is merged on its way up and then goes down to all, so none talks
 * to more than its branches. One that has had no jobs asks a busy peer for all that it knows.
 */
public final class SharedFindings {
  private static final int BRANCHES = 8;
  private static final int TYPES_TOLD_MAX = 8_192;
  private static final long TELL_EVERY = 10 * Nanos.MILLI;
  private static final long BRIEF_EVERY = 2 * Nanos.SECOND;

  /** After so many, a dispatcher's own knowledge is as good as a briefing. */
  private static final int BUSY_SECONDS = 2;

  /** What is to go up the tree for one queue. */
  private static final class News {
    final Map<String, Integer> strikes = new LinkedHashMap<>();
    final Map<Integer, PoolLimit> limits = new LinkedHashMap<>();

    void add(String type, int count) {
      if (strikes.size() < TYPES_TOLD_MAX) {
        strikes.merge(type, count, (known, heard) -> heard == 0 ? 0 : Math.max(known, heard));
      }
    }

    void add(PoolLimit limit) {
      limits.merge(limit.pool(), limit, (a, b) -> a.node() < b.node() ? a : b);
    }
  }

  private final int self;
  private final Network network;
  private final Catalog catalog;
  private final Agenda agenda;
  private final Map<String, News> news = new LinkedHashMap<>();
  private long tellsAt;

  public SharedFindings(int self, Network network, Catalog catalog, Agenda agenda) {
    this.self = self;
    this.network = network;
    this.catalog = catalog;
    this.agenda = agenda;
  }

  public void tick(long now) {
    if (now < tellsAt) {
      return;
    }
    tellsAt = now + TELL_EVERY;
    var own = agenda.strikes().entrySet().iterator();
    for (int told = 0; told < TYPES_TOLD_MAX && own.hasNext(); told++) {
      var next = own.next();
      newsOf(next.getKey().queue().name()).add(next.getKey().name(), next.getValue());
      own.remove();
    }
    for (Pool pool : agenda.backingOff()) {
      Backoff backoff = pool.controller().backoff();
      if (backoff != null) {
        newsOf(pool.queue().name())
            .add(new PoolLimit(pool.key().hashCode(), self, backoff.share(), backoff.overloaded()));
      }
    }
    agenda.backingOff().clear();
    news.forEach(this::sendUp);
    news.clear();
  }

  public void receive(Findings findings, long now) {
    if (findings.goesUp()) {
      News merged = newsOf(findings.queue());
      findings.strikes().forEach(merged::add);
      findings.limits().forEach(merged::add);
    } else {
      sendDown(findings);
    }
    JobQueue queue = catalog.find(findings.queue());
    if (queue == null) {
      return;
    }
    findings
        .strikes()
        .forEach((name, strikes) -> {
          JobType type =
              strikes > 0 ? catalog.spareType(queue, name, now) : queue.types().get(name);
          if (type != null) {
            hear(type, strikes, now);
            agenda.offer(type);
          }
        });
    for (PoolLimit limit : findings.limits()) {
      for (Pool pool : queue.pools().values()) {
        if (limit.node() < self && pool.key().hashCode() == limit.pool()) {
          pool.controller().follow(new Backoff(limit.share(), limit.overloaded()), now);
        }
      }
    }
  }

  /** A peer whose jobs wait knows which types are slow, which one that has no jobs does not. */
  public void askForBriefing(Shortage shortage, long now) {
    JobQueue queue = catalog.find(shortage.queue());
    if (queue != null
        && shortage.stranded().isEmpty()
        && !queue.pools().isEmpty()
        && queue.busySeconds() < BUSY_SECONDS
        && now - queue.briefingAskedAt() >= BRIEF_EVERY) {
      queue.askedForBriefing(now);
      network.send(shortage.origin(), new BriefingWanted(queue.name()));
    }
  }

  public void receive(int from, BriefingWanted wish, long now) {
    JobQueue queue = catalog.find(wish.queue());
    if (queue == null || queue.busySeconds() < BUSY_SECONDS) {
      return;
    }
    Map<String, Integer> strikes = new LinkedHashMap<>();
    Set<String> withoutHabit = new LinkedHashSet<>();
    for (JobType type : queue.types().values()) {
      for (Claim claim : type.claims()) {
        if (claim.flow().strikes(now) > 0 && strikes.size() < TYPES_TOLD_MAX) {
          strikes.merge(type.name(), claim.flow().strikes(now), Math::max);
          if (!claim.flow().hasHabitAnywhere()) {
            withoutHabit.add(type.name());
          }
        }
      }
    }
    network.send(from, new Briefing(queue.name(), strikes, List.copyOf(withoutHabit)));
  }

  public void receive(Briefing briefing, long now) {
    JobQueue queue = catalog.find(briefing.queue());
    if (queue == null) {
      return;
    }
    Set<String> withoutHabit = new LinkedHashSet<>(briefing.withoutHabit());
    briefing.strikes().keySet().forEach(name -> catalog.spareType(queue, name, now));
    for (JobType type : queue.types().values()) {
      int strikes = briefing.strikes().getOrDefault(type.name(), 0);
      if (strikes > 0) {
        type.markActive(now);
        if (!withoutHabit.contains(type.name())) {
          type.claims().forEach(claim -> claim.flow().markHabitElsewhere());
        }
      }
      if (strikes > 0 || type.running() == 0) {
        hear(type, strikes, now);
      }
    }
  }

  private static void hear(JobType type, int strikes, long now) {
    type.claims().forEach(claim -> claim.pool().controller().hear(claim.flow(), strikes, now));
  }

  private News newsOf(String queue) {
    return news.computeIfAbsent(queue, _ -> new News());
  }

  private void sendUp(String queue, News merged) {
    List<Integer> tree = treeOf(queue);
    int place = tree.indexOf(self);
    var findings =
        new Findings(queue, place != 0, merged.strikes, List.copyOf(merged.limits.values()));
    if (place == 0) {
      sendDown(findings);
    } else if (!tree.isEmpty()) {
      network.send(tree.get(Math.max(0, place - 1) / BRANCHES), findings);
    }
  }

  private void sendDown(Findings findings) {
    List<Integer> tree = treeOf(findings.queue());
    int place = tree.indexOf(self);
    if (place >= 0) {
      tree.stream()
          .skip((long) place * BRANCHES + 1)
          .limit(BRANCHES)
          .forEach(node -> network.send(node, findings));
    }
  }

  private List<Integer> treeOf(String name) {
    JobQueue queue = catalog.find(name);
    return (queue != null ? queue.peers() : catalog.peersOf(name)).nodes();
  }
}
