package io.tidewater.chaos.load;

import io.tidewater.chaos.history.Event.Action;
import io.tidewater.chaos.history.Event.Copy;
import io.tidewater.chaos.history.Event.KeyedCancel;
import io.tidewater.chaos.history.Event.KeyedRun;
import io.tidewater.chaos.history.Event.KeyedSend;
import io.tidewater.chaos.history.Event.Status;
import io.tidewater.chaos.history.Event.Via;
import io.tidewater.chaos.history.Kind;
import io.tidewater.chaos.history.Recorder;
import io.tidewater.client.Admin;
import io.tidewater.client.JobFailure;
import io.tidewater.client.LeasedJob;
import io.tidewater.client.PolicyEdit;
import io.tidewater.client.Worker;
import io.tidewater.protocol.OrderedId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Jobs with uneven order keys, in three queues: one at a time, several at a time, and through SQS.
 * Some keys also have jobs of a type that is mostly paused, so that their lines spill.
 */
final class OrderedJobs {
  private static final int KEYS = 400;
  private static final int CAP = 3;
  private static final int PAYLOAD_BYTES = 500;
  private static final int SENDERS = 8;
  private static final long CYCLE_MICROS = 40_000_000;
  private static final long PAUSED_MICROS = 32_000_000;
  private static final long PATIENCE_MICROS = 60_000_000;

  private record Arrival(
      Copy job, boolean intact, long sequence, int attempt, Via via, long start, long end) {}

  private final Ports ports;
  private final Recorder history;
  private final String strict;
  private final String capped;
  private final String fifo;
  private final SplittableRandom seeds;
  private final Tasks senders;
  private final Tasks pollers;
  private final List<Worker> workers = new ArrayList<>();
  private final AtomicLong sends = new AtomicLong();
  private final Map<Long, Rank> ranks = new ConcurrentHashMap<>();
  private final Set<Long> accepted = ConcurrentHashMap.newKeySet();
  private final Set<Long> finished = ConcurrentHashMap.newKeySet();

  OrderedJobs(long seed, Ports ports, String queuePrefix, Recorder history) {
    this.ports = ports;
    this.history = history;
    strict = queuePrefix + "-strict";
    capped = queuePrefix + "-capped";
    fifo = queuePrefix + ".fifo";
    seeds = new SplittableRandom(seed);
    senders = new Tasks(history);
    pollers = new Tasks(history);
  }

  void setPolicies() throws IOException {
    Admin admin = ports.java(0).client().admin();
    admin.changePolicy(strict, "*", Operator.policyOf(Kind.PLAIN));
    admin.changePolicy(capped, "*", Operator.policyOf(Kind.PLAIN).keyConcurrency(CAP));
    Web.Response response =
        ports
            .sqs()
            .call(
                "CreateQueue",
                fifo,
                Map.of("QueueName", fifo, "Attributes", Map.of("FifoQueue", "true")));
    if (response.status() != 200) {
      throw new IOException("a FIFO queue was refused: " + response.body());
    }
  }

  void start() {
    for (String queue : List.of(strict, capped)) {
      workers.add(
          ports.java(workers.size()).client().worker(queue).slots(64).onAny(this::handle).start());
      pollers.repeat(20, () -> poll(ports.http(), queue));
      pollers.repeat(20, () -> poll(ports.java(0), queue));
    }
    for (int poller = 0; poller < 3; poller++) {
      pollers.repeat(0, () -> poll(ports.sqs(), fifo));
    }
    long origin = history.now();
    senders.repeat(1_000, () -> setPaused((history.now() - origin) % CYCLE_MICROS < PAUSED_MICROS));
    for (int sender = 0; sender < SENDERS; sender++) {
      SplittableRandom random = seeds.split();
      senders.repeat(100, () -> send(random));
    }
  }

  void stop() throws InterruptedException {
    senders.stop();
    pollers.repeat(1_000, () -> setPaused(false));
    int count = 0;
    for (long progressAt = history.now();
        !finished.containsAll(accepted) && history.now() - progressAt < PATIENCE_MICROS;
        Thread.sleep(200)) {
      progressAt = finished.size() > count ? history.now() : progressAt;
      count = finished.size();
    }
    pollers.stop();
    workers.forEach(Worker::close);
  }

  private void setPaused(boolean paused) throws IOException {
    Admin admin = ports.java(0).client().admin();
    for (String queue : List.of(strict, capped)) {
      JavaPort.call(
          () -> admin.changePolicy(queue, Kind.HELD.type(), new PolicyEdit().paused(paused)));
    }
  }

  private void send(SplittableRandom random) throws IOException {
    long send = sends.incrementAndGet();
    String queue = List.of(strict, strict, capped, fifo).get(random.nextInt(4));
    boolean isFifo = queue.equals(fifo);
    int number = (int) Math.pow(KEYS, random.nextDouble());
    String key = "k" + number;
    Kind kind = !isFifo && number % 3 == 0 && random.nextBoolean() ? Kind.HELD : Kind.PLAIN;
    Rank rank = isFifo ? Rank.ofGroup(key) : Rank.draw(send, key);
    ranks.put(send, rank);
    var job =
        new Port.Job(
            queue + ":" + send,
            queue,
            kind,
            key,
            Payloads.make(send, PAYLOAD_BYTES, true),
            0,
            rank);
    long start = history.now();
    boolean isAccepted = false;
    try {
      isAccepted = (isFifo ? ports.sqs() : ports.byId(random)).enqueue(job).answer().isAccepted();
    } finally {
      history.add(
          new KeyedSend(
              send,
              queue,
              key,
              queue.equals(capped) ? CAP : 1,
              kind == Kind.HELD,
              start,
              history.now(),
              isAccepted));
    }
    if (isAccepted && random.nextInt(30) == 0) {
      history.add(new KeyedCancel(send, history.now()));
      ports.byId(random).cancel(OrderedId.whole(key, job.id()));
    } else if (isAccepted) {
      accepted.add(send);
    }
  }

  private void poll(Port port, String queue) throws IOException {
    long start = history.now();
    List<Port.Lease> leases = port.lease(queue);
    long end = history.now();
    for (Port.Lease lease : leases) {
      var arrival =
          new Arrival(
              lease.job(),
              lease.rank().equals(ranks.get(lease.job().send())),
              lease.sequence(),
              lease.attempt(),
              port.via(),
              start,
              end);
      pollers.start(() -> report(port, queue, lease.token(), run(arrival)));
    }
  }

  private void report(Port port, String queue, String token, Action action)
      throws InterruptedException {
    for (long start = history.now(); history.now() - start < PATIENCE_MICROS; Thread.sleep(50)) {
      try {
        if (port.report(queue, token, action, 0) != Status.UNKNOWN) {
          return;
        }
      } catch (IOException e) {
        // It is sent again.
      }
    }
  }

  private void handle(LeasedJob leased) throws InterruptedException {
    long now = history.now();
    Copy job = Payloads.copy(leased);
    var rank =
        new Rank(leased.orderKey().orElse(null), leased.tenant().orElse(null), leased.priority());
    switch (run(
        new Arrival(
            job,
            rank.equals(ranks.get(job.send())),
            leased.sequence().orElse(0),
            leased.attempt(),
            Via.WORKER,
            now,
            now))) {
      case FAIL -> throw JobFailure.retry("planned");
      case FAIL_PERMANENTLY -> throw JobFailure.permanent("planned");
      case RELEASE -> throw JobFailure.release();
      case COMPLETE, EXTEND -> {}
    }
  }

  private Action run(Arrival arrival) throws InterruptedException {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    Thread.sleep(random.nextInt(200) == 0 ? 1_500 : random.nextInt(60));
    boolean isSqs = arrival.via() == Via.SQS;
    Action action =
        switch (arrival.attempt() > 3 ? -1 : random.nextInt(40)) {
          case 0, 1 -> Action.FAIL;
          case 2 -> isSqs ? Action.FAIL : Action.RELEASE;
          case 3 -> isSqs ? Action.COMPLETE : Action.FAIL_PERMANENTLY;
          default -> Action.COMPLETE;
        };
    boolean finishes = action == Action.COMPLETE || action == Action.FAIL_PERMANENTLY;
    long send = arrival.job().send();
    history.add(
        new KeyedRun(
            send,
            arrival.sequence(),
            arrival.intact(),
            arrival.via(),
            arrival.start(),
            arrival.end(),
            history.now(),
            finishes));
    if (finishes) {
      finished.add(send);
    }
    return action;
  }
}
