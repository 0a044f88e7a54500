// Times the calls and limits of tenant-limits.md against a running, empty cluster. From the repository's root:
//   java -cp 'build/lib/*' journal/TenantLimitsMeasure.java SERVER PIDS MODE [JOBS]
// PIDS are the nodes' processes, with commas. MODE is flood, many, plain or beside.
import io.tidewater.client.*;
import io.tidewater.protocol.*;

Tidewater client;
String[] pids;

void main(String[] args) throws Exception {
  client = Tidewater.connect(args[0]);
  pids = args[1].split(",");
  int jobs = args.length > 3 ? Integer.parseInt(args[3]) : 1_000_000;
  switch (args[2]) {
    case "flood" -> flood(jobs);
    case "many" -> many();
    case "beside" -> {
      client.admin().changeTenant("q", "idle", new PolicyEdit().rate(5));
      unlimited(jobs);
    }
    default -> unlimited(jobs);
  }
  System.exit(0);
}

/** Fills and drains jobs of 1,000 tenants that have no limit, twice, and reports the warm round. */
void unlimited(int jobs) throws Exception {
  double cpu = 0;
  for (int round = 0; round < 2; round++) {
    cpu = cpuSeconds();
    fill("q", jobs, i -> "t" + i % 1_000);
    var left = new CountDownLatch(jobs);
    try (Worker _ = client.worker("q").slots(2_000).onAnyAsync(_ -> { left.countDown(); return CompletableFuture.completedFuture(null); }).start()) {
      left.await();
    }
  }
  IO.println("%.1f us of server CPU a job".formatted((cpuSeconds() - cpu) * 1e6 / jobs));
}

void flood(int jobs) throws Exception {
  fill("small", 1_000, i -> "t" + i % 10);
  top("1,000 jobs", "small");
  // Half is one tenant's, in bursts, a tenth another's, and the rest a million tenants'.
  fill("q", jobs, i -> i / 10_000 % 2 == 0 ? "flood" : i % 5 == 0 ? "second" : "t" + i * 7_919L % 1_000_003);
  top(jobs + " jobs", "q");
  timed("list failing", () -> client.admin().listFailing(Selections.queue("q"), 100, null));
  timed("pause", () -> client.admin().changeTenant("q", "flood", new PolicyEdit().paused(true)));
  var others = new CountDownLatch(jobs / 2);
  var held = new AtomicLong();
  var waits = new ConcurrentLinkedQueue<Long>();
  client.worker("q").slots(2_000).onAnyAsync(job -> {
    if ("flood".equals(job.tenant().orElse(""))) held.incrementAndGet();
    else if (job.type().equals("t") && job.text().startsWith("at ")) waits.add(System.currentTimeMillis() - Long.parseLong(job.text().substring(3)));
    else others.countDown();
    return CompletableFuture.completedFuture(null);
  }).start();
  long start = System.nanoTime();
  others.await();
  IO.println("the others drained in %.1f s; %d of the paused ran".formatted((System.nanoTime() - start) / 1e9, held.get()));
  Thread.sleep(15_000);
  idle("paused, with " + jobs / 2 + " held");
  for (int i = 0; i < 200; i++) {
    client.enqueue(JobRequest.of("t", "at " + System.currentTimeMillis()).queue("q").tenant("fresh"));
    Thread.sleep(10);
  }
  Thread.sleep(1_000);
  IO.println("fresh jobs beside them: " + waits.stream().mapToLong(ms -> ms).summaryStatistics());
  client.admin().changeTenant("q", "flood", new PolicyEdit().paused(false).rate(500));
  Thread.sleep(2_000);
  long before = held.get();
  idle("at a rate of 500");
  IO.println("it ran " + (held.get() - before) / 10 + " a second");
  client.admin().deleteTenant("q", "flood");
  start = System.nanoTime();
  while (held.get() < jobs / 2) Thread.sleep(50);
  IO.println("freed, it drained in %.1f s; %d ran".formatted((System.nanoTime() - start) / 1e9, held.get()));
  Thread.sleep(15_000);
  idle("empty");
}

void many() throws Exception {
  fill("q", 500_000, i -> "t" + i % 10_000);
  timed("10,000 limits, 100 at a time", () -> {
    for (int from = 0; from < 10_000; from += 100) {
      IntStream.range(from, from + 100).mapToObj(i -> client.admin().async().changeTenant("q", "t" + i, new PolicyEdit().rate(1).toChange())).toList().forEach(CompletableFuture::join);
    }
  });
  timed("one change among them", () -> client.admin().changeTenant("q", "t0", new PolicyEdit().concurrency(3)));
  timed("listing them", () -> client.admin().limitedTenants("q"));
  try {
    client.admin().changeTenant("q", "more", new PolicyEdit().paused(true));
  } catch (TidewaterException e) {
    IO.println("one more: " + e.getMessage());
  }
  Map<String, AtomicLong> starts = new ConcurrentHashMap<>();
  var waits = new ConcurrentLinkedQueue<Long>();
  client.worker("q").slots(2_000).onAnyAsync(job -> {
    if (job.text().startsWith("at ")) waits.add(System.currentTimeMillis() - Long.parseLong(job.text().substring(3)));
    else starts.computeIfAbsent(job.tenant().orElseThrow(), _ -> new AtomicLong()).incrementAndGet();
    return CompletableFuture.completedFuture(null);
  }).start();
  for (int round = 1; round <= 4; round++) {
    double cpu = cpuSeconds();
    for (int i = 0; i < 100; i++) {
      client.enqueueAsync(JobRequest.of("t", "at " + System.currentTimeMillis()).queue("q").tenant("fresh"));
      Thread.sleep(100);
    }
    IO.println("after %d0 s, %.2f cores: starts %s; a free tenant's waits %s".formatted(round, (cpuSeconds() - cpu) / 10,
        starts.values().stream().mapToLong(AtomicLong::get).summaryStatistics(), waits.stream().mapToLong(ms -> ms).summaryStatistics()));
    waits.clear();
  }
}

void top(String what, String queue) {
  for (int i = 0; i < 3; i++) {
    timed("top of " + what, () -> IO.print(client.admin().topTenants(new TenantQuery(queue, "", 20, false)).stream().limit(3).map(t -> t.tenant() + "=" + t.waiting()).toList() + " "));
  }
}

void fill(String queue, int jobs, IntFunction<String> tenant) {
  for (int i = 0; i < jobs; i++) client.enqueueAsync(JobRequest.of("t", "0123456789".repeat(6)).queue(queue).tenant(tenant.apply(i)));
  client.flush();
}

void idle(String what) throws Exception {
  double cpu = cpuSeconds();
  Thread.sleep(10_000);
  IO.println("%s: %.3f cores".formatted(what, (cpuSeconds() - cpu) / 10));
}

void timed(String what, Runnable action) {
  long start = System.nanoTime();
  action.run();
  IO.println(what + ": " + (System.nanoTime() - start) / 1_000_000 + " ms");
}

double cpuSeconds() {
  return Stream.of(pids).mapToDouble(pid -> ProcessHandle.of(Long.parseLong(pid)).orElseThrow().info().totalCpuDuration().orElseThrow().toMillis() / 1e3).sum();
}
