package io.tidewater.dispatch;

import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.message.RelayMessage;
import io.tidewater.protocol.message.RelayMessage.Demand;
import io.tidewater.protocol.message.RelayMessage.Feed;
import io.tidewater.protocol.message.RelayMessage.Held;
import io.tidewater.protocol.message.RelayMessage.Open;
import io.tidewater.protocol.message.RelayMessage.Opened;
import io.tidewater.protocol.message.RelayMessage.Pull;
import io.tidewater.protocol.message.RelayMessage.Pulled;
import io.tidewater.protocol.message.RelayMessage.Relayed;
import io.tidewater.protocol.message.RelayMessage.Reopen;
import io.tidewater.protocol.message.RelayMessage.Report;
import io.tidewater.protocol.message.RelayMessage.Verdict;
import io.tidewater.protocol.message.RelayMessage.Waiting;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongArrayList;

/** A shard and its relay, reduced to what {@link RelayMessage} promises and what it costs. */
final class FakeShard {
  private static final long COMMIT = 2 * Nanos.MILLI;
  private static final long READ = Nanos.MILLI;
  private static final long READ_PER_JOB = 10_000;

  private static final class Line {
    final PriorityQueue<FakeJob> jobs =
        new PriorityQueue<>(Comparator.comparingLong(job -> job.dueAt));
    boolean held;
    boolean announced;
  }

  final Long2ObjectHashMap<FakeJob> unfinished = new Long2ObjectHashMap<>();
  Consumer<Outcome> onReport = _ -> {};
  long retryNanos = Nanos.SECOND;
  long epoch = 1;
  long pulls;
  long pulledJobs;
  long returnedJobs;
  int rounds;

  /** While set, messages are lost both ways. */
  boolean cut;

  boolean recall;

  private final Rig rig;
  private final int id;
  private final Rig.Node node;
  private final Map<String, Line> lines = new LinkedHashMap<>();
  private final LongArrayList dropped = new LongArrayList();
  private List<Verdict> verdicts = new ArrayList<>();
  private List<Relayed> fresh = new ArrayList<>();
  private List<Pulled> pulled = new ArrayList<>();
  private List<Waiting> waiting = new ArrayList<>();
  private final long[] readersFreeAt = new long[2];
  private boolean open;
  private boolean feedDue;
  private long number;
  private long creditBytes;
  private long lastSequence;

  FakeShard(Rig rig, int id, Rig.Node node) {
    this.rig = rig;
    this.id = id;
    this.node = node;
    openRound();
    rig.every(RelayMessage.HEARTBEAT_MILLIS * Nanos.MILLI, this::heartbeat);
  }

  FakeJob enqueue(String type, int payloadBytes, long delayNanos) {
    var job = new FakeJob(type, payloadBytes, rig.now + delayNanos);
    job.key = new JobKey(id, ++lastSequence);
    unfinished.put(lastSequence, job);
    Line line = lineOf(type);
    Relayed relayed = job.relayed();
    if (delayNanos > 0) {
      rig.after(delayNanos, () -> leave(job));
    } else if (open && !line.held && relayed.job().weightBytes() <= creditBytes) {
      creditBytes -= relayed.job().weightBytes();
      job.dispatched = true;
      fresh.add(relayed);
      feedSoon();
    } else {
      leave(job);
    }
    return job;
  }

  void cancel(FakeJob job) {
    unfinished.remove(job.key.sequence());
    dropped.addLong(job.key.sequence());
    feedSoon();
  }

  /** As a new leader would. */
  void openRound() {
    rounds++;
    open = false;
    send(new Open(id, Rig.QUEUE, epoch, rounds));
  }

  void receive(RelayMessage.ToRelay message) {
    if (cut) {
      return;
    }
    switch (message) {
      case Opened opened when opened.round() == rounds -> reconcile(opened);
      case Reopen reopen when reopen.round() == rounds -> openRound();
      case Demand demand when demand.round() == rounds && open -> serve(demand);
      default -> {}
    }
  }

  private void heartbeat() {
    if (open) {
      feedSoon();
    } else {
      openRound();
    }
  }

  private void reconcile(Opened opened) {
    open = true;
    number = 0;
    creditBytes = 0;
    verdicts.clear();
    fresh.clear();
    pulled.clear();
    waiting.clear();
    Set<Long> held = opened.held().stream().map(Held::sequence).collect(Collectors.toSet());
    opened.held().stream()
        .filter(job -> !unfinished.containsKey(job.sequence()))
        .forEach(job -> dropped.addLong(job.sequence()));
    lines.forEach((type, line) -> {
      line.held = false;
      line.announced = false;
      announce(type, line);
    });
    for (FakeJob job : unfinished.values()) {
      if (job.dispatched && !held.contains(job.key.sequence())) {
        leave(job);
      }
    }
    feedSoon();
  }

  private void serve(Demand demand) {
    int round = rounds;
    creditBytes += demand.creditBytes();
    demand.holds().forEach(type -> lineOf(type).held = true);
    for (long sequence : demand.returned()) {
      returnedJobs++;
      leave(unfinished.get(sequence));
    }
    if (!demand.reports().isEmpty()) {
      rig.after(COMMIT, () -> demand.reports().forEach(report -> record(report, round)));
    }
    for (Pull pull : demand.pulls()) {
      int reader = readersFreeAt[0] <= readersFreeAt[1] ? 0 : 1;
      int jobs = Math.min(pull.jobsMax(), lineOf(pull.type()).jobs.size());
      readersFreeAt[reader] = Math.max(readersFreeAt[reader], rig.now) + READ + jobs * READ_PER_JOB;
      rig.after(readersFreeAt[reader] - rig.now, () -> answer(pull, round));
    }
  }

  private void record(Report report, int round) {
    Outcome outcome = report.outcome();
    FakeJob job = unfinished.get(outcome.lease().key().sequence());
    boolean stale = job == null || !job.dispatched;
    if (!stale) {
      onReport.accept(outcome);
      switch (outcome.action()) {
        case EXTEND -> {}
        case COMPLETE, FAIL_PERMANENTLY -> {
          unfinished.remove(job.key.sequence());
          job.finished = true;
        }
        case RELEASE -> leave(job);
        case FAIL, EXPIRE -> {
          job.attempts++;
          job.dispatched = false;
          job.dueAt = rig.now + retryNanos;
          rig.after(retryNanos, () -> leave(job));
        }
      }
    }
    if (round == rounds) {
      verdicts.add(new Verdict(report.id(), stale ? Outcome.Status.STALE : Outcome.Status.OK));
      feedSoon();
    }
  }

  private void answer(Pull pull, int round) {
    if (round != rounds) {
      return;
    }
    Line line = lineOf(pull.type());
    List<Relayed> jobs = new ArrayList<>();
    int bytesLeft = pull.bytesMax();
    int nextBytes = 0;
    while (!line.jobs.isEmpty() && jobs.size() < pull.jobsMax() && nextBytes == 0) {
      Relayed relayed = line.jobs.element().relayed();
      int bytes = relayed.job().weightBytes();
      if (bytes > bytesLeft) {
        nextBytes = bytes;
      } else {
        bytesLeft -= bytes;
        jobs.add(relayed);
        line.jobs.remove().dispatched = true;
      }
    }
    boolean more = !line.jobs.isEmpty();
    line.held = more;
    line.announced = more;
    pulls++;
    pulledJobs += jobs.size();
    long oldest = more ? line.jobs.element().dueAtMillis() : 0;
    pulled.add(new Pulled(pull.type(), jobs, more, nextBytes, oldest));
    feedSoon();
  }

  private void leave(FakeJob job) {
    job.dispatched = false;
    Line line = lineOf(job.type);
    line.jobs.add(job);
    announce(job.type, line);
  }

  private void announce(String type, Line line) {
    if (open && !line.announced && !line.jobs.isEmpty()) {
      line.announced = true;
      waiting.add(new Waiting(type, line.jobs.element().dueAtMillis()));
      feedSoon();
    }
  }

  private Line lineOf(String type) {
    return lines.computeIfAbsent(type, _ -> new Line());
  }

  private void feedSoon() {
    if (!feedDue) {
      feedDue = true;
      rig.after(Nanos.MILLI, this::feed);
    }
  }

  private void feed() {
    feedDue = false;
    if (open) {
      long[] gone = dropped.toLongArray();
      send(
          new Feed(
              id, Rig.QUEUE, rounds, ++number, verdicts, gone, fresh, pulled, waiting, recall));
      dropped.clear();
      verdicts = new ArrayList<>();
      fresh = new ArrayList<>();
      pulled = new ArrayList<>();
      waiting = new ArrayList<>();
    }
  }

  private void send(RelayMessage.ToDispatcher message) {
    if (!cut) {
      node.handle(dispatcher -> dispatcher.receive(Rig.SHARD_NODES + id, message));
    }
  }
}
