import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.tidewater.client.JobFailure;
import io.tidewater.client.JobRequest;
import io.tidewater.client.LeasedJob;
import io.tidewater.client.Tidewater;
import io.tidewater.client.TidewaterException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The Java client's part in the conformance tests. Conformance.java describes the commands. */
public final class Driver {
  private Driver() {}

  public static void main(String[] args) throws InterruptedException {
    Tidewater client = Tidewater.builder(args[1]).build();
    int first = Integer.parseInt(args[3]);
    int second = Integer.parseInt(args[4]);
    if (args[0].equals("work")) {
      Runtime.getRuntime().addShutdownHook(new Thread(client::close));
      client
          .worker(args[2])
          .slots(first)
          .lease(Duration.ofMillis(second))
          .grace(Duration.ofMillis(Integer.parseInt(args[5])))
          .on("t", Driver::handle)
          .start()
          .join();
    } else if (args[0].equals("bulk")) {
      Runtime.getRuntime().addShutdownHook(new Thread(client::close));
      client
          .worker(args[2])
          .lease(Duration.ofMillis(Integer.parseInt(args[5])))
          .onBulk("t", first, Duration.ofMillis(second), Driver::handleAll)
          .start()
          .join();
    } else {
      produce(client, args[2], first, second);
      client.close();
    }
  }

  private static void produce(Tidewater client, String queue, int count, int pauseMillis)
      throws InterruptedException {
    CompletableFuture<?>[] results = new CompletableFuture<?>[count];
    for (int i = 0; i < count; i++) {
      int number = i;
      results[i] =
          client
              .enqueueAsync(JobRequest.of(i == 1 ? "" : "t", new byte[] {-1, (byte) i}).queue(queue))
              .thenApply(receipt -> "saved " + receipt.id())
              .exceptionally(failure -> failure.getCause().getClass().getSimpleName() + " " + ((TidewaterException) failure.getCause()).code())
              .thenAccept(result -> System.out.println(result + " " + number));
      if (i % 20 == 19) {
        Thread.sleep(pauseMillis);
      }
    }
    CompletableFuture.allOf(results).join();
  }

  private static void handleAll(List<LeasedJob> jobs) {
    System.out.println("call " + jobs.size());
    for (LeasedJob job : jobs) {
      System.out.println("start " + job.id() + " " + job.attempt());
      if (job.id().equals("dies")) {
        job.setFailure(JobFailure.permanent("its own"));
      }
    }
    if (jobs.stream().anyMatch(job -> job.id().equals("throws"))) {
      throw JobFailure.permanent("the call's");
    }
  }

  private static void handle(LeasedJob job) throws InterruptedException {
    System.out.println("start " + job.id() + " " + job.attempt());
    String[] words = new String(job.payload(), ISO_8859_1).split(" ", -1);
    switch (words[0]) {
      case "sleep", "blind" -> Thread.sleep(Long.parseLong(words[1]));
      case "watch" -> {
        while (!job.isLeaseLost()) {
          Thread.sleep(20);
        }
        System.out.println("gave-up " + job.id());
      }
      case "order" -> System.out.println("order " + job.orderKey().orElseThrow() + " " + job.sequence().orElseThrow());
      case "crash" -> Runtime.getRuntime().halt(1);
      case "permanent" -> throw JobFailure.permanent("no such user");
      case "snooze" -> throw JobFailure.snooze(Duration.ofMillis(Long.parseLong(words[1])));
      case "throw" -> {
        if (job.attempt() == 1) {
          throw new AssertionError("boom");
        }
      }
      default -> System.out.println("bytes " + job.id() + " " + HexFormat.of().formatHex(job.payload()));
    }
  }
}
