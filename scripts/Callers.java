import module java.base;

import io.tidewater.client.JobRequest;
import io.tidewater.client.Tidewater;
import org.HdrHistogram.Recorder;

/** The load of scripts/callers. Each client has its own I/O thread, as an application's has. */
final class Callers {
  static final Pattern STEP = Pattern.compile("(\\d+)(?:x(\\d+))?(?:@(\\d+))?(g?)");
  static final int SETTLE_MILLIS = 1_000;
  static final int TIMED_MILLIS = 3_000;
  static final byte[] PAYLOAD = new byte[200];
  static final CompletableFuture<Boolean> DONE = CompletableFuture.completedFuture(true);

  final List<Tidewater> clients = new ArrayList<>();
  final AtomicLong sent = new AtomicLong();
  final LongAdder ran = new LongAdder();
  final Recorder micros = new Recorder(2);
  volatile boolean calling;

  void main(String[] args) throws InterruptedException {
    for (int i = 0; i < 3; i++) {
      Tidewater.connect(args[0]).worker().slots(1_000).onAnyAsync(_ -> run()).start();
    }
    for (String step : Arrays.asList(args).subList(1, args.length)) {
      play(args[0], step);
    }
    for (int i = 0; i < 300 && ran.sum() < sent.get(); i++) {
      Thread.sleep(100);
    }
    System.out.printf("%d jobs saved, %d runs%n", sent.get(), ran.sum());
    System.exit(sent.get() == ran.sum() ? 0 : 1);
  }

  CompletableFuture<Boolean> run() {
    ran.increment();
    return DONE;
  }

  void play(String servers, String step) throws InterruptedException {
    Matcher parts = STEP.matcher(step);
    if (!parts.matches()) {
      throw new IllegalArgumentException("a step is CLIENTS[xTHREADS][@RATE][g], got " + step);
    }
    int count = Integer.parseInt(parts.group(1));
    int threads = count * Integer.parseInt(Objects.requireNonNullElse(parts.group(2), "1"));
    double restNanos = parts.group(3) == null ? 0 : 1e9 / Integer.parseInt(parts.group(3));
    while (clients.size() < count) {
      clients.add(Tidewater.connect(servers));
    }
    calling = true;
    List<Thread> callers = new ArrayList<>();
    for (int i = 0; i < threads; i++) {
      Tidewater client = clients.get(i % count);
      callers.add(Thread.ofPlatform().start(() -> call(client, restNanos, step.endsWith("g"))));
    }
    Thread.sleep(SETTLE_MILLIS);
    micros.reset();
    long cpuNanos = -cpuNanos();
    Thread.sleep(TIMED_MILLIS);
    cpuNanos += cpuNanos();
    var times = micros.getIntervalHistogram();
    System.out.printf(
        "%-9s %6d jobs/s, p50 %5d us, p99 %5d us, clients' CPU %5.1f us a job%n",
        step,
        times.getTotalCount() * 1_000 / TIMED_MILLIS,
        times.getValueAtPercentile(50),
        times.getValueAtPercentile(99),
        cpuNanos / 1e3 / times.getTotalCount());
    calling = false;
    for (Thread caller : callers) {
      caller.join();
    }
  }

  void call(Tidewater client, double restNanos, boolean generatesIds) {
    while (calling) {
      JobRequest job = JobRequest.of("type", PAYLOAD);
      String id = Long.toString(sent.incrementAndGet());
      long startNanos = System.nanoTime();
      client.enqueue(generatesIds ? job : job.id(id));
      micros.recordValue((System.nanoTime() - startNanos) / 1_000);
      LockSupport.parkNanos((long) (restNanos * ThreadLocalRandom.current().nextExponential()));
    }
  }

  /** Of Java's threads, so without the compiler's. */
  static long cpuNanos() {
    var threads = java.lang.management.ManagementFactory.getThreadMXBean();
    return Arrays.stream(threads.getAllThreadIds()).map(threads::getThreadCpuTime).sum();
  }
}
