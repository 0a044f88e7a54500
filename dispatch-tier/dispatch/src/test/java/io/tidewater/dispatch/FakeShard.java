package io.tidewater.dispatch;

import io.tidewater.dispatch.state.Nanos;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.RelayMessage;
import io.tidewater.protocol.message.RelayMessage.Demand;
import io.tidewater.protocol.message.RelayMessage.Feed;
import io.tidewater.protocol.message.RelayMessage.ForeignLeases;
import io.tidewater.protocol.message.RelayMessage.Held;
import io.tidewater.protocol.message.RelayMessage.ListCursor;
import io.tidewater.protocol.message.RelayMessage.ListTypes;
import io.tidewater.protocol.message.RelayMessage.Listed;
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
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.NullUnmarked;

/** A shard and its relay, reduced to what {@link RelayMessage} promises and what it costs. */
@NullUnmarked
final class FakeShard {
  /** How long a new leader takes to find its backlog. */
  static final long SCAN = 50 * Nanos.MILLI;

  private static final long COMMIT = 2 * Nanos.MILLI;
  private static final long READ = Nanos.MILLI;
  private static final long YOUNG = 2_500 * Nanos.MILLI;
  private static final int STREAMED_PER_READ = 1_024;

  private static final class Line {
    final PriorityQueue<FakeJob> jobs =
        new PriorityQueue<>(Comparator.comparingLong(job -> job.dueAt));
    boolean held;
    boolean announced;
    boolean streams;
    boolean leftToPulls;
  }

  private record Place(String type, long dueAt) {}

  final Long2ObjectHashMap<FakeJob> unfinished = new Long2ObjectHashMap<>();
  Consumer<Outcome> onReport = _ -> {};
  Consumer<Pull> onPull = _ -> {};
  long retryNanos = Nanos.SECOND;
  long epoch = 1;
  long pulls;
  long lists;
  long pulledJobs;
  long returnedJobs;
  long rounds;

  /** While set, messages are lost both ways. */
  boolean cut;

  /** Whether all of its jobs are of one tenant. */
  boolean hasTenants;

  boolean recall;

  /** It has more types than memory, so it names none unasked, and says so once. */
  boolean overflows;

  private boolean hasToldOfOverflow;

  /** How long ago a majority last followed its leader, which comes off each start lease. */
  long unconfirmedMillis;

  private final Rig rig;
  private final int id;
  private final String queue;
  private final Rig.Node node;
  private final Map<String, Line> lines = new LinkedHashMap<>();
  private final TreeSet<String> inOrder = new TreeSet<>();
  private final Set<FakeJob> recorded = new LinkedHashSet<>();
  private final List<Listed> listed = new ArrayList<>();
  private final LongArrayList dropped = new LongArrayList();

  /** A place for each line that streams, by the due time of its next job. */
  private final PriorityQueue<Place> stream =
      new PriorityQueue<>(Comparator.comparingLong(Place::dueAt));

  private List<Verdict> verdicts = new ArrayList<>();
  private List<Relayed> fresh = new ArrayList<>();
  private List<Pulled> pulled = new ArrayList<>();
  private List<Waiting> waiting = new ArrayList<>();
  private final long[] readersFreeAt = new long[2];
  private boolean open;
  private boolean scanning;

  private boolean feedDue;
  private long term;
  private long number;
  private RelayMessage.Renewal renewal;
  private long creditBytes;
  private long creditBytesPeak;
  private long creditAwaitedSince;
  private boolean streamIsDue;
  private long stalledUntil;
  private long lastSequence;

  /** The shard's place in the map. It outlasts a move, for which a new fake takes over. */
  private int spread;

  private FakeShard heir;
  private FakeShard predecessor;

  FakeShard(Rig rig, int id, Rig.Node node) {
    this(rig, id, node, Rig.QUEUE);
  }

  FakeShard(Rig rig, int id, Rig.Node node, String queue) {
    this.queue = queue;
    this.spread = id;
    this.rig = rig;
    this.id = id;
    this.node = node;
    openRound();
    rig.every(RelayMessage.HEARTBEAT_MILLIS * Nanos.MILLI, this::heartbeat);
  }

  FakeJob enqueue(String type, int payloadBytes, long delayNanos) {
    if (heir != null) {
      return heir.enqueue(type, payloadBytes, delayNanos);
    }
    var job = new FakeJob(queue, type, payloadBytes, rig.now + delayNanos);
    job.key = new JobKey(id, ++lastSequence);
    unfinished.put(lastSequence, job);
    Line line = lineOf(type);
    Relayed relayed = job.relayed();
    if (delayNanos > 0) {
      rig.after(delayNanos, () -> leave(job));
    } else if (open && !line.held && !line.streams && relayed.job().weightBytes() <= creditBytes) {
      job.dispatched = true;
      creditBytes -= relayed.job().weightBytes();
      fresh.add(relayed);
      feedSoon();
    } else {
      leave(job);
    }
    return job;
  }

  void followMap() {
    // While workers may still be at the old dispatcher, they get time to find the new one.
    boolean standsBy = rig.dispatchersOf(spread).indexOf(node.id) == 1;
    rig.after(standsBy ? 2 * Nanos.SECOND : 0, this::handOver);
  }

  private void handOver() {
    if (heir == null && rig.nodeFor(spread) != node) {
      heir = new FakeShard(rig, rig.shards.size() + 1, rig.nodeFor(spread));
      heir.spread = spread;
      heir.predecessor = this;
      rig.shards.add(heir);
      recall = true;
      for (Line line : lines.values()) {
        line.jobs.forEach(this::leave);
        line.jobs.clear();
      }
    }
  }

  void cancel(FakeJob job) {
    unfinished.remove(job.key.sequence());
    dropped.addLong(job.key.sequence());
    feedSoon();
  }

  void stallReads(long nanos) {
    stalledUntil = rig.now + nanos;
    Arrays.fill(readersFreeAt, stalledUntil);
  }

  /** A new leader relays fresh jobs before it has found the older ones. */
  void failOver() {
    scanning = true;
    openRound();
    rig.after(
        SCAN,
        () -> {
          scanning = false;
          lines.forEach(this::review);
        });
  }

  /** As a new leader would. */
  void openRound() {
    term++;
    reopen();
  }

  long round() {
    return RelayMessage.firstRoundOf(term) + rounds;
  }

  /** As the same leader would. */
  void reopen() {
    rounds++;
    open = false;
    send(new Open(id, epoch, round()));
  }

  void receive(RelayMessage.ToRelay message) {
    if (cut) {
      return;
    }
    switch (message) {
      case Opened opened when opened.round() == round() -> reconcile(opened);
      case Reopen reopen when reopen.round() == round() -> reopen();

      case Demand demand when demand.round() == round() && open -> serve(demand);
      case RelayMessage.DispatcherHeartbeat heartbeat ->
          heartbeat.beats().forEach(beat -> receive(Demand.of(beat)));
      default -> {}
    }
  }

  /** Young jobs are read together, beside the pulls, and each costs as much as a pulled one. */
  private void stream() {
    streamIsDue = false;
    List<FakeJob> chosen = new ArrayList<>();
    while (!stream.isEmpty() && mayStream() && chosen.size() < STREAMED_PER_READ) {
      String type = stream.remove().type();
      Line line = lineOf(type);
      FakeJob job = line.held ? null : line.jobs.peek();
      int bytes = job == null ? 0 : job.relayed().job().weightBytes();
      if (job != null && job.relayed().isSuspect()) {
        line.leftToPulls = true;
      } else if (job != null && bytes <= creditBytes) {
        creditBytes -= bytes;
        line.jobs.remove().dispatched = true;
        chosen.add(job);
      } else if (job != null && bytes <= creditBytesPeak / 16) {
        creditAwaitedSince = rig.now;
      } else {
        line.leftToPulls |= job != null;
      }
      line.streams = !line.jobs.isEmpty() && !line.held && !line.leftToPulls;
      if (line.streams) {
        stream.add(new Place(type, line.jobs.element().dueAt));
      } else {
        review(type, line);
      }
    }
    if (!chosen.isEmpty()) {
      long round = round();
      rig.after(READ + chosen.size() * rig.readNanosPerJob, () -> push(chosen, round));
      streamSoon();
    }
  }

  private void push(List<FakeJob> jobs, long round) {
    if (round == round() && open) {
      jobs.stream()
          .filter(job -> unfinished.containsKey(job.key.sequence()))
          .forEach(job -> fresh.add(job.relayed()));
      feedSoon();
    }
  }

  private boolean mayStream() {
    return open
        && creditAwaitedSince == Nanos.NEVER
        && !recall
        && rig.now >= stalledUntil
        && unconfirmedMillis < RelayMessage.START_LEASE_MILLIS;
  }

  private void streamSoon() {
    if (!streamIsDue && !stream.isEmpty() && mayStream()) {
      streamIsDue = true;
      rig.after(0, this::stream);
    }
  }

  private void heartbeat() {
    if (heir != null && unfinished.values().stream().noneMatch(job -> job.dispatched)) {
      send(new RelayMessage.Close(id, round()));
      cut = true;
    } else if (open) {
      feedSoon();
    } else {
      reopen();
    }
  }

  private void reconcile(Opened opened) {
    open = true;
    number = 0;
    renewal = opened.renewal();
    creditBytes = 0;
    creditBytesPeak = 0;
    creditAwaitedSince = rig.now;
    stream.clear();
    verdicts.clear();
    fresh.clear();
    pulled.clear();
    listed.clear();
    waiting.clear();
    Set<Long> held = opened.held().stream().map(Held::sequence).collect(Collectors.toSet());
    opened.held().stream()
        .filter(job -> !unfinished.containsKey(job.sequence()))
        .forEach(job -> dropped.addLong(job.sequence()));
    lines.forEach((type, line) -> {
      line.held = false;
      line.announced = false;
      line.streams = false;
      line.leftToPulls = false;
      review(type, line);
    });
    for (FakeJob job : unfinished.values()) {
      if (job.dispatched && !held.contains(job.key.sequence())) {
        leave(job);
      }
    }
    feedSoon();
  }

  private void serve(Demand demand) {
    long round = round();
    renewal = demand.renewal();
    creditBytes += demand.creditBytes();
    creditBytesPeak = Math.max(creditBytesPeak, creditBytes);
    if (demand.creditBytes() > 0) {
      creditAwaitedSince = Nanos.NEVER;
    } else if (creditAwaitedSince != Nanos.NEVER
        && rig.now - creditAwaitedSince > 100 * Nanos.MILLI) {
      creditAwaitedSince = Nanos.NEVER;
      creditBytesPeak = creditBytes;
    }
    demand.pulls().forEach(pull -> lineOf(pull.name().type()).held = false);
    demand.holds().forEach(name -> lineOf(name.type()).held = true);
    demand.pulls().forEach(pull -> review(pull.name().type(), lineOf(pull.name().type())));
    streamSoon();
    demand.lists().forEach(this::list);
    for (long sequence : demand.returned()) {
      returnedJobs++;
      leave(unfinished.get(sequence));
    }
    if (!demand.reports().isEmpty()) {
      rig.after(COMMIT, () -> demand.reports().forEach(report -> record(report, round)));
    }
    for (Pull pull : demand.pulls()) {
      onPull.accept(pull);
      int reader = readersFreeAt[0] <= readersFreeAt[1] ? 0 : 1;
      int jobs = Math.min(pull.jobsMax(), lineOf(pull.name().type()).jobs.size());
      readersFreeAt[reader] =
          Math.max(readersFreeAt[reader], rig.now) + READ + jobs * rig.readNanosPerJob;
      rig.after(readersFreeAt[reader] - rig.now, () -> answer(pull, round));
    }
  }

  private void record(Report report, long round) {
    Outcome outcome = report.outcome();
    FakeJob job = unfinished.get(outcome.lease().key().sequence());
    boolean stale = job == null || !job.dispatched;
    if (!stale) {
      onReport.accept(outcome);
      recorded.remove(job);
      switch (outcome.action()) {
        case EXTEND -> recorded.add(job);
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
    if (round == round()) {
      verdicts.add(new Verdict(report.id(), stale ? Outcome.Status.STALE : Outcome.Status.OK));
      feedSoon();
    }
  }

  private void answer(Pull pull, long round) {
    if (round != round()) {
      return;
    }
    Line line = lineOf(pull.name().type());
    List<Relayed> jobs = new ArrayList<>();
    int bytesLeft = pull.bytesMax();
    int nextBytes = 0;
    PriorityQueue<FakeJob> wanted = pull.retriesOnly() ? new PriorityQueue<>(line.jobs) : line.jobs;
    if (pull.retriesOnly()) {
      long newest =
          pull.newestToo() == null
              ? -1
              : wanted.stream().mapToLong(job -> job.key.sequence()).max().orElse(-1);
      wanted.removeIf(job -> job.attempts == 0 && job.key.sequence() != newest);
    }
    while (!wanted.isEmpty() && jobs.size() < pull.jobsMax() && nextBytes == 0) {
      Relayed relayed = wanted.element().relayed();
      int bytes = relayed.job().weightBytes();
      if (bytes > bytesLeft) {
        nextBytes = bytes;
      } else {
        bytesLeft -= bytes;
        jobs.add(relayed);
        wanted.remove().dispatched = true;
      }
    }
    if (pull.retriesOnly()) {
      line.jobs.removeIf(job -> job.dispatched);
    }
    boolean more = !line.jobs.isEmpty();
    line.held &= more;
    line.announced = more;
    pulls++;
    pulledJobs += jobs.size();
    long oldest = more ? line.jobs.element().dueAtMillis() : 0;
    pulled.add(new Pulled(pull.name(), jobs, more, false, nextBytes, oldest, null));
    feedSoon();
  }

  private void leave(FakeJob job) {
    job.dispatched = false;
    if (heir != null) {
      unfinished.remove(job.key.sequence());
      job.key = new JobKey(heir.id, ++heir.lastSequence);
      heir.unfinished.put(heir.lastSequence, job);
      heir.leave(job);
      return;
    }
    Line line = lineOf(job.type);
    line.jobs.add(job);
    review(job.type, line);
  }

  private void list(ListTypes request) {
    lists++;
    List<String> asked =
        !request.queue().equals(queue)
            ? List.of()
            : request.types().isEmpty()
                ? inOrder.tailSet(request.from().afterType(), false).stream()
                    .limit(request.count())
                    .toList()
                : request.types();
    List<Waiting> found =
        asked.stream()
            .filter(type -> lines.containsKey(type) && !lineOf(type).jobs.isEmpty())
            .map(this::waitingIn)
            .toList();
    boolean ends = !request.types().isEmpty() || asked.size() < request.count();
    listed.add(
        new Listed(
            request.id(), found, ends ? null : new ListCursor(false, asked.getLast(), null, null)));
    feedSoon();
  }

  private Waiting waitingIn(String type) {
    return new Waiting(
        new TypeName(queue, type),
        lineOf(type).jobs.element().dueAtMillis(),
        hasTenants ? true : null,
        null,
        null);
  }

  private void review(String type, Line line) {
    if (line.jobs.isEmpty()) {
      line.leftToPulls = false;
      return;
    }
    if (!open || scanning || overflows || line.streams) {
      return;
    }
    line.leftToPulls |= line.held && hasTenants;
    long dueAt = line.jobs.element().dueAt;
    if (!line.held && !line.leftToPulls && rig.now - dueAt <= YOUNG) {
      line.streams = true;
      stream.add(new Place(type, dueAt));
      streamSoon();
    } else if (!line.announced) {
      line.announced = true;
      waiting.add(waitingIn(type));
      feedSoon();
    }
  }

  private Line lineOf(String type) {
    return lines.computeIfAbsent(
        type,
        _ -> {
          inOrder.add(type);
          return new Line();
        });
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
              id,
              round(),
              ++number,
              renewal.sentAtMillis() - unconfirmedMillis + RelayMessage.START_LEASE_MILLIS,
              verdicts,
              gone,
              fresh,
              pulled,
              List.of(),
              List.of(),
              waiting,
              List.copyOf(listed),
              overflows && !hasToldOfOverflow,
              recall,
              predecessor == null ? null : predecessor.openLeases()));
      hasToldOfOverflow = overflows;
      listed.clear();
      dropped.clear();
      verdicts = new ArrayList<>();
      fresh = new ArrayList<>();
      pulled = new ArrayList<>();
      waiting = new ArrayList<>();
    }
  }

  private List<ForeignLeases> openLeases() {
    return recorded.stream()
        .map(job -> new ForeignLeases(new TypeName(queue, job.type), node.id, 1, 0))
        .toList();
  }

  private void send(RelayMessage.ToDispatcher message) {
    if (!cut) {
      node.handle(dispatcher -> dispatcher.receive(Rig.SHARD_NODES + id, message));
    }
  }
}
