package io.tidewater.chaos.load;

import io.tidewater.chaos.history.Event.Answer;
import io.tidewater.chaos.history.Event.Cancel;
import io.tidewater.chaos.history.Event.Copy;
import io.tidewater.chaos.history.Event.LookUp;
import io.tidewater.chaos.history.Event.Send;
import io.tidewater.chaos.history.Event.Via;
import io.tidewater.chaos.history.Kind;
import io.tidewater.chaos.history.Recorder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;

/** Sends jobs at a fixed rate whatever the replies, and looks some up or cancels them. */
final class Producers {
  private static final int SENDS_AN_ID = 6;
  private static final int PAYLOAD_BYTES_MAX = (1 << 20) - 16;

  /** Spilled IDs of over 48 bytes are compared another way. These differ only after that. */
  private static final String LONG_ID_PREFIX = "long-".repeat(10);

  private final Load.Settings settings;
  private final Ports ports;
  private final Queues queues;
  private final Recorder history;

  private final Tasks tasks;
  private final SplittableRandom random;
  private final AtomicLong sends = new AtomicLong();
  private final Semaphore javaCalls = new Semaphore(20_000);
  private final Semaphore webCalls = new Semaphore(300);
  private final List<String> parkedIds = new ArrayList<>();

  private long planned;
  private long repeats;
  private long remembered;
  private long twins;

  Producers(Load.Settings settings, Ports ports, Queues queues, Recorder history) {
    this.settings = settings;
    this.ports = ports;
    this.queues = queues;
    this.history = history;

    tasks = new Tasks(history);
    random = new SplittableRandom(settings.seed());
  }

  void start() {
    long origin = history.now();
    tasks.repeat(
        2,
        () -> {
          for (long due = (history.now() - origin) * settings.rate() / 1_000_000;
              planned < due;
              planned++) {
            plan(Kind.draw(random.nextInt(1_000)));
          }
        });
  }

  void stop() throws InterruptedException {
    tasks.stop();
  }

  Send flood(int bytes) {
    return send(ports.java(0), "", queues.mixed(0), Kind.FLOOD, bytes, 0);
  }

  void sendFatal() {
    send(ports.java(0), "", queues.fragile(), Kind.FATAL, 0, 0);
  }

  private void plan(Kind kind) {
    Port port =
        switch (kind) {
          case PROBE -> ports.java(planned);
          case TWIN, EDITED, EXPIRING -> ports.byId(random);
          default -> ports.any(random);
        };
    String id = idFor(kind);
    String queue = id.substring(0, id.indexOf(':'));
    boolean generated = port.via() == Via.JAVA && kind == Kind.PLAIN && random.nextBoolean();
    int bytes =
        kind != Kind.PROBE && random.nextInt(2_000) == 0
            ? Math.min(PAYLOAD_BYTES_MAX, 512 * settings.payloadBytes())
            : random.nextInt(2 * settings.payloadBytes());
    long delayMillis =
        switch (kind) {
          case DELAYED -> 1_000L * (1 + random.nextInt(settings.holdSeconds()));
          case CANCELLED, EDITED -> 1_000L * random.nextInt(3);
          case LIMITED, PACED, POOLED_A, POOLED_B ->
              1_000L
                  * (settings.holdSeconds() - planned / settings.rate() % settings.holdSeconds());
          default -> 0;
        };
    SplittableRandom own = random.split();
    Semaphore calls = port.via() == Via.JAVA ? javaCalls : webCalls;
    if (calls.tryAcquire()) {
      tasks.start(() -> {
        Send sent;
        try {
          sent = send(port, generated ? "" : id, queue, kind, bytes, delayMillis);
        } finally {
          calls.release();
        }
        followUp(sent, own);
      });
    }
  }

  /** IDs have the form that SQS gives them, so that all three interfaces can repeat one. */
  private String idFor(Kind kind) {
    if (kind == Kind.REPEATED || (kind == Kind.POISON && random.nextBoolean())) {
      return shared("r", repeats++);
    }
    if (kind == Kind.TWIN) {
      return queues.probe(random.nextInt(3)) + ":" + Twins.PREFIX + twins++ / (2 * SENDS_AN_ID);
    }
    if (kind == Kind.REMEMBERED) {
      return shared("m", remembered++);
    }
    if (kind == Kind.PARKED && !parkedIds.isEmpty() && random.nextInt(3) == 0) {
      return parkedIds.get(random.nextInt(parkedIds.size()));
    }
    String queue =
        switch (kind) {
          case PROBE -> queues.probe(planned);
          case EAGER -> queues.polled(planned);
          case DEPLOYED -> queues.deployed();
          case CRASHED -> queues.crashed();
          case BYSTANDER -> queues.fragile();
          case LONG, PLAIN, SNOOZED ->
              random.nextBoolean() ? queues.polled(planned) : queues.mixed(planned);
          default -> queues.mixed(planned);
        };
    if (kind != Kind.PARKED) {
      return queue + ":" + planned;
    }
    parkedIds.add(queue + ":" + (random.nextBoolean() ? LONG_ID_PREFIX : "") + planned);
    return parkedIds.getLast();
  }

  /** Most repeats race one another. A few come seconds later, and so cross a fault. */
  private String shared(String prefix, long count) {
    long back =
        random.nextInt(6) == 0 ? random.nextInt(1 + settings.rate() / 10) : random.nextInt(4);
    long number = Math.max(0, count / SENDS_AN_ID - back + settings.rate());
    return queues.mixed(number) + ":" + prefix + number;
  }

  private void followUp(Send sent, SplittableRandom own) throws IOException, InterruptedException {
    if (sent.kind() == Kind.CANCELLED) {
      Thread.sleep(own.nextInt(2_000));
      if (sent.answer().isAccepted()
          && (own.nextInt(3) == 0
              ? purge(ports.java(0), sent.id())
              : cancel(ports.byId(own), sent.id()))) {
        send(ports.java(0), sent.id(), sent.queue(), Kind.PLAIN, 0, 0);
      }
    } else if (sent.kind() == Kind.EDITED) {
      edit(sent, own);
    } else if (sent.answer() == Answer.UNKNOWN) {
      send(ports.java(0), sent.id(), sent.queue(), sent.kind(), 0, sent.delayMillis());
    } else if (sent.kind().expires()) {
      Thread.sleep(own.nextLong(3 * Kind.EXPIRY_MILLIS));
      lookUp(ports.byId(own), sent.id());
    } else if (sent.kind() != Kind.REMEMBERED && own.nextInt(15) == 0) {
      Thread.sleep(own.nextInt(own.nextBoolean() ? 50 : 1_000 * settings.holdSeconds()));
      lookUp(ports.byId(own), sent.id());
    }
  }

  /** One at a time, so that the newest payload is known. An unknown one could overtake the next. */
  private void edit(Send first, SplittableRandom own) throws InterruptedException {
    Send last = first;
    for (int left = own.nextInt(5); left > 0 && last.answer().isAccepted(); left--) {
      Thread.sleep(own.nextInt(300));
      last =
          send(ports.byId(own), first.id(), first.queue(), Kind.EDITED, 100, first.delayMillis());
    }
  }

  Send send(Port port, String id, String queue, Kind kind, int bytes, long delayMillis) {
    long send = sends.incrementAndGet();
    byte[] payload = Payloads.make(send, bytes, port.via() == Via.SQS);
    String header = port.via() + "-" + send;
    Rank rank = rankOf(id, kind, send);
    long start = history.now();
    Port.Reply reply;
    try {
      reply =
          port.enqueue(
              new Port.Job(Twins.sent(id), queue, kind, header, payload, delayMillis, rank));
    } catch (IOException e) {
      reply = new Port.Reply(id, Answer.UNKNOWN, Send.NO_REPLY + e);
    }
    long end = history.now();
    Send sent =
        new Send(
            send,
            Twins.recorded(queue, reply.id()),
            queue,
            kind,
            port.via(),
            delayMillis,
            payload.length,
            Payloads.digest(queue, kind.type(), header, payload),
            start,
            end,
            reply.answer(),
            reply.message(),
            reply.node());
    history.add(sent);
    return sent;
  }

  private static Rank rankOf(String id, Kind kind, long send) {
    // A new payload must have the tenant and the priority of its job.
    return Rank.draw(kind == Kind.EDITED ? id.hashCode() : send, null);
  }

  void lookUp(Port.ById port, String id) throws IOException {
    long start = history.now();
    Optional<Port.Found> found = port.lookUp(id);
    long end = history.now();
    history.add(
        new LookUp(
            id, found.filter(job -> !job.dead()).map(Port.Found::job).orElse(null), start, end));
    found.filter(Port.Found::dead).ifPresent(dead -> history.add(dead.asDeadLetter(false, end)));
  }

  /** A purge may leave a job out of its count, so only a count of one is an answer. */
  private boolean purge(JavaPort port, String id) throws IOException {
    Copy job = port.lookUp(id).map(Port.Found::job).orElse(null);
    if (job == null) {
      return false;
    }
    long start = history.now();
    boolean purged = false;
    try {
      purged = JavaPort.call(() -> port.client().admin().purge(JavaPort.only(job)).run()) == 1;
    } finally {
      history.add(new Cancel(id, purged ? job : null, purged, start, history.now()));
    }
    return purged;
  }

  boolean cancel(Port.ById port, String id) {
    long start = history.now();
    try {
      Copy job = port.cancel(id).map(Port.Found::job).orElse(null);
      history.add(new Cancel(id, job, true, start, history.now()));
      return job != null;
    } catch (IOException e) {
      history.add(new Cancel(id, null, false, start, history.now()));
      return false;
    }
  }
}
