package io.tidewater.chaos.load;

import io.tidewater.chaos.history.Event.Action;
import io.tidewater.chaos.history.Event.Copy;
import io.tidewater.chaos.history.Event.Delivery;
import io.tidewater.chaos.history.Event.Report;
import io.tidewater.chaos.history.Event.SeenLeased;
import io.tidewater.chaos.history.Event.Stamp;
import io.tidewater.chaos.history.Event.Status;
import io.tidewater.chaos.history.Event.Via;
import io.tidewater.chaos.history.Kind;
import io.tidewater.chaos.history.Recorder;
import io.tidewater.client.JobFailure;
import io.tidewater.client.LeasedJob;
import io.tidewater.client.Worker;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.Outcome;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/** Java workers, and pollers on each interface, which treat a job as its {@link Kind} says. */
final class Consumers {
  private static final long EXTEND_EVERY_MILLIS = 2_000;
  private static final long EAGER_EVERY_MILLIS = 250;
  private static final long WATCH_AFTER_MILLIS = 1_300;
  private static final int FRAGILE_PROCESSES = 2;
  private static final int POLLS_AT_ONCE = 3;
  private static final long REPORT_MICROS_MAX = 600_000_000;

  /** All that a confirmation tells of the outcome that it is for. */
  private record Said(JobKey key, int attempt, Action action) {}

  /** One life of a process that polls under a name, several times at once. */
  private static final class Life {
    final int number;
    volatile boolean crashed;

    Life(int number) {
      this.number = number;
    }
  }

  private final Recorder history;
  private final Ports ports;
  private final LongPredicate isRedriven;
  private final int holdSeconds;
  private final Tasks tasks;
  private final AtomicLong deliveries = new AtomicLong();
  private final AtomicInteger lives = new AtomicInteger();
  private final List<Worker> workers = new ArrayList<>();
  private final Map<Said, List<Report>> unconfirmed = new ConcurrentHashMap<>();

  Consumers(Recorder history, Ports ports, LongPredicate isRedriven, int holdSeconds) {
    this.history = history;
    this.ports = ports;
    this.isRedriven = isRedriven;
    this.holdSeconds = holdSeconds;
    tasks = new Tasks(history);
  }

  void start(Queues queues) {
    for (String queue : queues.pushed()) {
      workers.add(
          worker(ports.java(workers.size()), queue)
              .slots(queues.mixed().contains(queue) ? 16 : 256)
              .start());
    }
    tasks.repeat(
        0,
        () -> {
          Worker worker =
              worker(ports.java(0), queues.deployed()).slots(256).grace(Duration.ZERO).start();
          Thread.sleep(2_000);
          worker.close();
        });
    tasks.repeat(100, () -> poll(ports.byId(ThreadLocalRandom.current()), queues.crashed()));
    for (int process = 0; process < FRAGILE_PROCESSES; process++) {
      AtomicReference<Life> life = new AtomicReference<>(new Life(lives.incrementAndGet()));
      for (int poll = 0; poll < POLLS_AT_ONCE; poll++) {
        tasks.repeat(20, () -> pollAs(life, queues.fragile()));
      }
    }
    for (String queue : queues.mixed()) {
      for (Port port :
          List.of(
              ports.java(0), ports.java(1), ports.http(), ports.http(), ports.sqs(), ports.sqs())) {
        tasks.repeat(port.via() == Via.JAVA ? 0 : 20, () -> poll(port, queue));
      }
    }
    for (String queue : queues.polled()) {
      for (Port port :
          List.of(ports.java(queues.polled().indexOf(queue)), ports.http(), ports.sqs())) {
        tasks.repeat(100, () -> poll(port, queue));
      }
    }
  }

  void stop() throws InterruptedException {
    tasks.stop();
    workers.forEach(Worker::close);
    unconfirmed.values().forEach(reports -> reports.forEach(history::add));
  }

  private Worker.Builder worker(JavaPort port, String queue) {
    return port.client()
        .worker(queue)
        .lease(Duration.ofMillis(Kind.LEASE_MILLIS))
        .onAny(this::handle)
        .onConfirmed(this::confirmed);
  }

  /** Also looks a long job up while it runs, to learn whether its lease is recorded. */
  private Plan plan(Kind kind, Copy job, int attempt) {
    Plan plan = Plan.of(kind, attempt, isRedriven.test(job.send()), holdSeconds);
    if (kind == Kind.LONG && plan.runMillis() > WATCH_AFTER_MILLIS) {
      tasks.start(() -> {
        Thread.sleep(WATCH_AFTER_MILLIS);
        long start = history.now();
        ports
            .byId(ThreadLocalRandom.current())
            .lookUp(job.id())
            .filter(found -> found.leaseEndsMillis() > 0)
            .ifPresent(found ->
                history.add(
                    new SeenLeased(
                        found.job(), 1_000 * found.leaseEndsMillis(), start, history.now())));
      });
    }
    return plan;
  }

  private void poll(Port port, String queue) throws IOException {
    long start = history.now();
    List<Port.Lease> leases = port.lease(queue);
    long end = history.now();
    boolean crashes = ThreadLocalRandom.current().nextInt(4) == 0;
    for (Port.Lease lease : leases) {
      long delivery = record(port, lease, Delivery.UNNAMED, start, end);
      if (!crashes || Kind.ofType(lease.type()) != Kind.CRASHED) {
        tasks.start(() -> run(port, queue, lease, delivery));
      }
    }
  }

  /** A fatal job ends the life that took it, which then reports nothing more. Another begins. */
  private void pollAs(AtomicReference<Life> process, String queue) throws IOException {
    Life life = Objects.requireNonNull(process.get());
    long start = history.now();
    List<Port.Lease> leases = ports.http().lease(queue, "life-" + life.number);
    long end = history.now();
    for (Port.Lease lease : leases) {
      long delivery = record(ports.http(), lease, life.number, start, end);
      Kind kind = Kind.ofType(lease.type());
      tasks.start(() -> {
        Plan plan = plan(kind, lease.job(), lease.attempt());
        Thread.sleep(plan.runMillis());
        if (kind == Kind.FATAL) {
          life.crashed = true;
          process.compareAndSet(life, new Life(lives.incrementAndGet()));
        } else if (!life.crashed) {
          report(ports.http(), queue, lease, delivery, plan.action());
        }
      });
    }
  }

  private long record(Port port, Port.Lease lease, int worker, long start, long end) {
    long delivery = deliveries.incrementAndGet();
    history.add(
        new Delivery(
            delivery,
            lease.job(),
            lease.attempt(),
            port.via(),
            lease.dispatcher(),
            worker,
            lease.millis(),
            start,
            end));
    return delivery;
  }

  private void run(Port port, String queue, Port.Lease lease, long delivery)
      throws InterruptedException {
    Kind kind = Kind.ofType(lease.type());
    Plan plan = plan(kind, lease.job(), lease.attempt());
    long left = plan.runMillis();
    long rest = kind == Kind.EAGER ? ThreadLocalRandom.current().nextInt(900) : EXTEND_EVERY_MILLIS;
    while (left > rest && lease.millis() > EXTEND_EVERY_MILLIS) {
      Thread.sleep(rest);
      report(port, queue, lease, delivery, Action.EXTEND);
      left -= rest;
      rest = kind == Kind.EAGER ? EAGER_EVERY_MILLIS : rest;
    }
    Thread.sleep(left);
    boolean inSqs = plan.action() != Action.RELEASE && plan.action() != Action.FAIL_PERMANENTLY;
    Action action = port.via() == Via.SQS && !inSqs ? Action.FAIL : plan.action();
    if (report(port, queue, lease, delivery, action) == Status.STALE) {
      Thread.sleep(100);
      // A repeat of the same outcome may be confirmed, if an unanswered try had ended the lease.
      boolean failed = action == Action.FAIL || action == Action.FAIL_PERMANENTLY;
      report(port, queue, lease, delivery, failed ? Action.EXTEND : Action.FAIL);
    } else if (action == Action.COMPLETE && ThreadLocalRandom.current().nextInt(30) == 0) {
      Thread.sleep(100);
      report(port, queue, lease, delivery, action);
    }
  }

  private Status report(Port port, String queue, Port.Lease lease, long delivery, Action action)
      throws InterruptedException {
    long millis =
        action == Action.EXTEND
            ? lease.millis()
            : port.via() == Via.SQS ? 0 : waitAfter(Kind.ofType(lease.type()), action);
    long start = history.now();
    Status status = Status.UNKNOWN;
    while (status == Status.UNKNOWN && history.now() - start < REPORT_MICROS_MAX) {
      try {
        status = port.report(queue, lease.token(), action, millis);
      } catch (IOException e) {
        Thread.sleep(50);
      }
    }
    history.add(new Report(delivery, action, millis, start, history.now(), status));
    return status;
  }

  private static long waitAfter(Kind kind, Action action) {
    return action != Action.RELEASE
        ? kind.retryMillis()
        : kind == Kind.SNOOZED ? Kind.SNOOZE_MILLIS : 0;
  }

  private void handle(LeasedJob leased) throws InterruptedException {
    long now = history.now();
    long delivery = deliveries.incrementAndGet();
    Copy job = Payloads.copy(leased);
    history.add(
        new Delivery(
            delivery,
            job,
            leased.attempt(),
            Via.WORKER,
            Delivery.UNKNOWN_DISPATCHER,
            Delivery.UNNAMED,
            Kind.LEASE_MILLIS,
            now,
            now));
    Kind kind = Kind.ofType(leased.type());
    if (kind == Kind.PROBE) {
      history.add(new Stamp(job.send(), 1_000 * leased.enqueuedAt().toEpochMilli()));
    }
    Plan plan = plan(kind, job, leased.attempt());
    try {
      Thread.sleep(plan.runMillis());
    } catch (InterruptedException e) {
      expect(leased, delivery, Action.RELEASE); // A shutdown must give the job back.
      throw e;
    }
    Action action = plan.action() == Action.EXTEND ? Action.COMPLETE : plan.action();
    expect(leased, delivery, action);
    switch (action) {
      case FAIL -> throw JobFailure.retry("planned");
      case FAIL_PERMANENTLY -> throw JobFailure.permanent("planned");
      case RELEASE ->
          throw kind == Kind.SNOOZED
              ? JobFailure.snooze(Duration.ofMillis(Kind.SNOOZE_MILLIS))
              : JobFailure.release();
      case COMPLETE, EXTEND -> {}
    }
  }

  /** Notes the outcome that the worker is about to send. */
  private void expect(LeasedJob leased, long delivery, Action action) {
    long millis = waitAfter(Kind.ofType(leased.type()), action);
    Report report =
        new Report(delivery, action, millis, history.now(), Long.MAX_VALUE, Status.UNKNOWN);
    unconfirmed.merge(
        new Said(leased.key(), leased.attempt(), action),
        List.of(report),
        (earlier, added) -> Stream.concat(earlier.stream(), added.stream()).toList());
  }

  /** A released job can return under the same attempt before its release is confirmed. */
  private void confirmed(LeasedJob leased, Outcome.Action action, Outcome.Status status) {
    Said actual = new Said(leased.key(), leased.attempt(), Action.valueOf(action.name()));
    // A shutdown that comes just as the handler returns gives the job back all the same.
    boolean wasCutShort =
        actual.action == Action.RELEASE
            && Kind.ofType(leased.type()) == Kind.DEPLOYED
            && !unconfirmed.containsKey(actual);
    unconfirmed.computeIfPresent(
        wasCutShort ? new Said(actual.key, actual.attempt, Action.COMPLETE) : actual,
        (said, reports) -> {
          Report sent = reports.getFirst();
          history.add(
              new Report(
                  sent.delivery(),
                  actual.action,
                  sent.millis(),
                  sent.start(),
                  history.now(),
                  Status.valueOf(status.name())));
          return reports.size() == 1 ? null : reports.subList(1, reports.size());
        });
  }
}
