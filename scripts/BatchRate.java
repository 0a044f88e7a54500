import module java.base;

import io.tidewater.client.BatchWriter;
import io.tidewater.client.JobRequest;
import io.tidewater.client.Receipt;
import io.tidewater.client.Tidewater;

/** The load of scripts/batch-rate: one producer, and three workers whose handlers do no work. */
final class BatchRate {
  /** As many as a {@link BatchWriter} leaves unanswered, so that both kinds are sent alike. */
  static final int UNANSWERED_MAX = 8_192;

  static final int ROUND_MINUTES_MAX = 2;

  final int jobs;
  final int payloadBytes;
  final AtomicIntegerArray runs;
  final CountDownLatch notRun;
  final List<Tidewater> clients = new ArrayList<>();
  final BlockingQueue<Long> notRunAtFinalJob = new LinkedBlockingQueue<>();
  final SplittableRandom random = new SplittableRandom();
  final String queue;

  /** Each timing has a queue and clients of its own. */
  BatchRate(String servers, String queue, int jobs, int payloadBytes) {
    this.queue = queue;
    this.jobs = jobs;
    this.payloadBytes = Math.max(Integer.BYTES, payloadBytes);
    runs = new AtomicIntegerArray(jobs);
    notRun = new CountDownLatch(jobs);
    for (int i = 0; i < 4; i++) {
      clients.add(Tidewater.connect(servers));
    }
    for (Tidewater client : clients.subList(1, clients.size())) {
      client
          .worker(queue)
          .slots(2_000)
          .onAsync("job", job -> checkOff(job.payload()))
          .on("final", _ -> notRunAtFinalJob.add(notRun.getCount()))
          .start()
          .ready()
          .join();
    }
  }

  static void main(String[] args) throws InterruptedException {
    int jobs = Integer.parseInt(args[1]);
    int bytes = Integer.parseInt(args[2]);
    for (int round = 0; round < Integer.parseInt(args[3]); round++) {
      double plain = new BatchRate(args[0], "plain" + round, jobs, bytes).plainPerSecond();
      double parts = new BatchRate(args[0], "parts" + round, jobs, bytes).partsPerSecond();
      System.out.printf("%,.0f plain jobs/s, %,.0f parts/s: %.0f%%%n", plain, parts, 100 * parts / plain);
    }
  }

  /** They are given IDs, since parts have them and an ID costs a look-up. */
  double plainPerSecond() throws InterruptedException {
    long startNanos = System.nanoTime();
    Queue<CompletableFuture<Receipt>> unanswered = new ArrayDeque<>();
    for (int i = 0; i < jobs; i++) {
      if (unanswered.size() > UNANSWERED_MAX) {
        unanswered.remove().join().orThrow();
      }
      unanswered.add(clients.getFirst().enqueueAsync(job(i).id(Integer.toString(i))));
    }
    unanswered.forEach(each -> each.join().orThrow());
    require(notRun.await(ROUND_MINUTES_MAX, TimeUnit.MINUTES), "some jobs did not run");
    return finish(startNanos);
  }

  /** The time runs until the final job starts. */
  double partsPerSecond() throws InterruptedException {
    long startNanos = System.nanoTime();
    BatchWriter batch = clients.getFirst().batch(JobRequest.of("final", "").queue(queue));
    for (int i = 0; i < jobs; i++) {
      batch.add(job(i));
    }
    batch.finish();
    Long left = notRunAtFinalJob.poll(ROUND_MINUTES_MAX, TimeUnit.MINUTES);
    require(left != null, "the final job did not run");
    require(left == 0, "the final job ran before " + left + " of its parts");
    double perSecond = finish(startNanos);
    require(notRunAtFinalJob.isEmpty(), "the final job ran twice");
    return perSecond;
  }

  JobRequest job(int number) {
    byte[] payload = new byte[payloadBytes];
    random.nextBytes(payload);
    ByteBuffer.wrap(payload).putInt(number);
    return JobRequest.of("job", payload).queue(queue);
  }

  CompletableFuture<Boolean> checkOff(byte[] payload) {
    if (runs.getAndIncrement(ByteBuffer.wrap(payload).getInt()) == 0) {
      notRun.countDown();
    }
    return CompletableFuture.completedFuture(true);
  }

  double finish(long startNanos) {
    double perSecond = jobs * 1e9 / (System.nanoTime() - startNanos);
    clients.forEach(Tidewater::close);
    return perSecond;
  }

  static void require(boolean holds, String failure) {
    if (!holds) {
      System.err.println(failure);
      System.exit(1);
    }
  }
}
