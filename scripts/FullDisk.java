import module java.base;

import io.tidewater.client.JobFailure;
import io.tidewater.client.Receipt;
import io.tidewater.client.Tidewater;
import io.tidewater.protocol.NewJob;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The load, faults and checks of scripts/full-disk. It prints each second, and each figure. */
final class FullDisk {
  static final int JOBS_PER_SECOND = 45_000;
  static final int PAYLOAD_BYTES = 256;

  /** The first jobs have no worker until the end. One send in a hundred repeats one of them. */
  static final int PARKED_JOBS = 10_000;

  /** Of every so many jobs, one is delayed for a month, one dies and one never ends. */
  static final int JOBS_PER_STAYER = 10_000;

  static final String STACK_TRACE = "at some.Frame(Frame.java:1)\n".repeat(100);

  static final int SAVED = 1;
  static final int REFUSED = 2;
  static final int RAN = 4;
  static final int FAILED = 8;

  final AtomicIntegerArray fates = new AtomicIntegerArray(50_000_000);
  final AtomicLong saved = new AtomicLong();
  final AtomicLong refused = new AtomicLong();
  final AtomicLong repeats = new AtomicLong();
  final AtomicLong ran = new AtomicLong();
  final AtomicLong failed = new AtomicLong();
  final AtomicLong delayed = new AtomicLong();
  final AtomicLong peakBytes = new AtomicLong();
  final AtomicLong slowestMillis = new AtomicLong();
  final Map<String, Long> wrong = new ConcurrentHashMap<>();
  final Semaphore window = new Semaphore(200_000);
  final Map<Integer, ProcessHandle> processes = new HashMap<>();
  volatile boolean producing = true;
  volatile boolean filling = true;
  volatile boolean failing;
  Path dir;
  JsonNode nodes;
  Tidewater client;

  void main(String[] arguments) throws Exception {
    dir = Path.of(arguments[0]);
    nodes = JsonMapper.shared().readTree(dir.resolve("cluster/cluster.json")).get("nodes");
    nodes.forEach(node ->
        processes.put(processes.size(), ProcessHandle.of(node.get("pid").asLong()).orElseThrow()));
    List<String> servers = nodes.valueStream().map(node -> node.get("address").asString()).toList();
    client = Tidewater.builder(servers).timeout(Duration.ofSeconds(60)).connect();
    failing = arguments[2].equals("failing");
    try {
      play(arguments[1].equals("program"), Tidewater.builder(servers).connect());
    } finally {
      processes.values().forEach(ProcessHandle::destroyForcibly);
    }
    IO.println("most MB on a disk: " + peakBytes.get() / 1_000_000);
    require(!arguments[1].equals("quota") || peakBytes.get() <= 1 << 30, "the quota was passed");
    IO.println("wrong answers: " + wrong);
    System.exit(wrong.isEmpty() ? 0 : 1);
  }

  void play(boolean byProgram, Tidewater consumer) throws Exception {
    Thread producer = Thread.ofPlatform().daemon().start(this::produce);
    Thread.ofPlatform().daemon().start(this::report);
    if (byProgram) {
      await("a backlog builds", () -> saved.get() > 1_500_000);
      fill(0);
      Thread.sleep(20_000);
      IO.println("refused in 20 s with one disk full: " + refused);
      require(refused.get() == 0, "refused with one disk full");
      fill(1);
      fill(2);
    }
    await("enqueue is refused", () -> refused.get() > 0);
    Thread.sleep(8_000);
    IO.println("jobs waiting: " + saved);
    restart(List.of(1));
    Thread.sleep(8_000);
    restart(List.of(0, 1, 2));
    long answered = repeats.get() + 1_000;
    await("after every node is killed, repeats are answered", () -> repeats.get() > answered);
    Thread.sleep(8_000);
    long runnable = saved.get() - PARKED_JOBS - delayed.get();
    work(consumer, "default");
    if (failing && byProgram) {
      Thread.sleep(30_000);
      IO.println("failed in 30 s, after which the other program gives its space back: " + failed);
      filling = false;
    }
    if (failing) {
      await("as many jobs have failed as were waiting", () -> failed.get() >= runnable);
      failing = false;
    }
    if (byProgram) {
      await("the backlog drains", () -> ran.get() >= runnable);
      filling = false;
    }
    long savedWhileFull = saved.get();
    await("enqueue resumes", () -> saved.get() > savedWhileFull + 1_000);
    Thread.sleep(10_000);
    long refusedWhileFull = refused.get();
    Thread.sleep(10_000);
    IO.println("refused from 10 to 20 s later: " + (refused.get() - refusedWhileFull));
    producing = false;
    producer.join();
    window.acquire(200_000);
    work(consumer, "parked");
    await("every saved job has run", () -> ran.get() >= saved.get() - delayed.get());
    Thread.sleep(20_000);
    IO.println(
        "20 s later, with %d jobs delayed, and about as many dead and as many leased, kB of spill files: %d, of index: %d"
            .formatted(delayed.get(), kilobytesIn("spill"), kilobytesIn("index")));
    for (int job = 0; job < fates.length(); job++) {
      int fate = fates.get(job);
      require((fate & ~FAILED) != SAVED || isDelayed(job), "a saved job never ran");
      require((fate & REFUSED) == 0 || fate == REFUSED, "a refused job ran");
    }
    IO.println("saved " + saved + ", refused " + refused + ", repeats accepted " + repeats);
  }

  static boolean isDelayed(int job) {
    return job >= PARKED_JOBS && job % JOBS_PER_STAYER == 0;
  }

  long kilobytesIn(String folder) throws IOException {
    try (Stream<Path> files = Files.walk(dir.resolve("disk1/data/" + folder))) {
      return files.mapToLong(file -> file.toFile().length()).sum() / 1_000;
    }
  }

  void produce() {
    SplittableRandom random = new SplittableRandom(1);
    long dueNanos = System.nanoTime();
    for (int job = 0; producing; ) {
      // It does not make up for more than a moment in which it was held back.
      dueNanos = Math.max(dueNanos + 1_000_000_000L / JOBS_PER_SECOND, System.nanoTime() - 50_000_000);
      LockSupport.parkNanos(dueNanos - System.nanoTime());
      boolean repeat = saved.get() > 20 * PARKED_JOBS && random.nextInt(100) == 0;
      int number = repeat ? random.nextInt(PARKED_JOBS) : job++;
      byte[] payload = new byte[PAYLOAD_BYTES];
      random.nextBytes(payload);
      String queue = number < PARKED_JOBS ? "parked" : "default";
      long delayMillis = isDelayed(number) ? Duration.ofDays(30).toMillis() : 0;
      window.acquireUninterruptibly();
      long sentNanos = System.nanoTime();
      client
          .submit(new NewJob("" + number, queue, "t" + number % 100, delayMillis, 0, Map.of(), payload))
          .thenAccept(receipt -> {
            slowestMillis.accumulateAndGet((System.nanoTime() - sentNanos) / 1_000_000, Math::max);
            answered(number, repeat, receipt);
            window.release();
          });
    }
  }

  void answered(int job, boolean repeat, Receipt receipt) {
    if (repeat && receipt.status() == Receipt.Status.DUPLICATE) {
      repeats.incrementAndGet();
    } else if (!repeat && receipt.status() == Receipt.Status.SAVED) {
      delayed.addAndGet(isDelayed(job) ? 1 : 0);
      mark(job, SAVED, saved);
    } else if (!repeat && receipt.code().equals("quota_exhausted")) {
      mark(job, REFUSED, refused);
    } else {
      require(false, (repeat ? "repeat " : "new job ") + receipt.status() + " " + receipt.code());
    }
  }

  void work(Tidewater consumer, String queue) {
    consumer
        .worker(queue)
        .slots(2_000)
        .onAnyAsync(job -> {
          int number = Integer.parseInt(job.id());
          if (failing) {
            mark(number, FAILED, failed);
            return CompletableFuture.failedFuture(JobFailure.retryIn(Duration.ofSeconds(40), STACK_TRACE));
          }
          mark(number, RAN, ran);
          return switch (number % JOBS_PER_STAYER) {
            case 3_000 -> CompletableFuture.failedFuture(JobFailure.permanent("poison"));
            case 6_000 -> new CompletableFuture<>();
            default -> CompletableFuture.completedFuture(true);
          };
        })
        .start();
  }

  void mark(int job, int fate, AtomicLong count) {
    if ((fates.getAndAccumulate(job, fate, (a, b) -> a | b) & fate) == 0) {
      count.incrementAndGet();
    }
  }

  /** Takes every free byte of a node's disk, and tries for more ten times a second. */
  void fill(int node) {
    Path file = dir.resolve("disk" + (node + 1) + "/filler");
    Thread.ofPlatform().daemon().start(() -> {
      try {
        for (Files.createFile(file); filling; Thread.sleep(100)) {
          long freeBytes = Files.getFileStore(file).getUsableSpace();
          if (freeBytes > 0) {
            new ProcessBuilder("fallocate", "-o", "" + Files.size(file), "-l", "" + freeBytes, "" + file)
                .start()
                .waitFor();
          }
        }
        Files.delete(file);
      } catch (IOException | InterruptedException e) {
        require(false, "cannot fill: " + e);
      }
    });
  }

  void restart(List<Integer> victims) throws IOException {
    IO.println("killing and starting nodes " + victims.stream().map(node -> node + 1).toList());
    victims.forEach(node -> processes.get(node).destroyForcibly());
    for (int node : victims) {
      processes.get(node).onExit().join();
      File log = dir.resolve("restarted" + (node + 1) + ".log").toFile();
      List<String> command = nodes.get(node).get("command").valueStream().map(JsonNode::asString).toList();
      ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
      processes.put(node, builder.redirectOutput(ProcessBuilder.Redirect.appendTo(log)).start().toHandle());
    }
  }

  void await(String what, BooleanSupplier condition) throws InterruptedException {
    long startNanos = System.nanoTime();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - startNanos > 150e9) {
        throw new IllegalStateException("waited in vain until " + what + "; wrong: " + wrong);
      }
      Thread.sleep(5);
    }
    IO.println("%s: after %.2f s".formatted(what, (System.nanoTime() - startNanos) / 1e9));
  }

  void require(boolean condition, String otherwise) {
    if (!condition) {
      wrong.merge(otherwise, 1L, Long::sum);
    }
  }

  void report() {
    List<AtomicLong> counts = List.of(saved, refused, repeats, ran, failed);
    for (long[] before = new long[5]; ; LockSupport.parkNanos(1_000_000_000)) {
      long[] now = counts.stream().mapToLong(AtomicLong::get).toArray();
      IO.println(
          "  saved %d, refused %d, repeats %d, ran %d, failed %d, slowest %d ms, MB free %s".formatted(
              now[0] - before[0], now[1] - before[1], now[2] - before[2], now[3] - before[3], now[4] - before[4],
              slowestMillis.getAndSet(0),
              IntStream.rangeClosed(1, 3).mapToObj(n -> dir.resolve("disk" + n).toFile().getUsableSpace() >> 20).toList()));
      for (int node = 1; node <= 3; node++) {
        File disk = dir.resolve("disk" + node).toFile();
        peakBytes.accumulateAndGet(disk.getTotalSpace() - disk.getFreeSpace(), Math::max);
      }
      before = now;
    }
  }
}
