package io.tidewater.examples;

import io.tidewater.client.JobRequest;
import io.tidewater.client.Receipt;
import io.tidewater.client.Tidewater;
import io.tidewater.protocol.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;

/** Enqueues ten thousand jobs without waiting for each, and runs them 200 at a time. */
public final class ManyJobs {
  private static final int JOBS = 10_000;

  private ManyJobs() {}

  public static void main(String[] args) throws InterruptedException {
    try (Tidewater tidewater = Tidewater.connect(args[0])) {
      List<CompletableFuture<Receipt>> receipts = new ArrayList<>();
      for (int user = 0; user < JOBS; user++) {
        // An ID of one's own makes it safe to run this loop again after a crash.
        JobRequest job = JobRequest.of("digest", "user " + user).queue("mail").id("digest-" + user);
        receipts.add(tidewater.enqueueAsync(job));
      }
      receipts.forEach(CompletableFuture::join);
      System.out.println("saved " + receipts.size());

      CountDownLatch left = new CountDownLatch(JOBS);
      tidewater
          .worker("mail")
          .slots(200)
          .on("digest", job -> Thread.sleep(2))
          .onConfirmed((job, action, status) -> {
            if (action == Outcome.Action.COMPLETE) {
              left.countDown();
            }
          })
          .start();
      left.await();
      System.out.println("completed " + JOBS);
    }
  }
}
