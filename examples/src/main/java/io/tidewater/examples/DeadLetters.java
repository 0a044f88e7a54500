package io.tidewater.examples;

import io.tidewater.client.Admin;
import io.tidewater.client.JobFailure;
import io.tidewater.client.JobRequest;
import io.tidewater.client.PolicyEdit;
import io.tidewater.client.Selections;
import io.tidewater.client.Tidewater;
import io.tidewater.protocol.JobView;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;

/** A job uses up its retries, is looked at as a dead letter, and succeeds once redriven. */
public final class DeadLetters {
  private DeadLetters() {}

  public static void main(String[] args) throws InterruptedException {
    try (Tidewater tidewater = Tidewater.connect(args[0])) {
      Admin admin = tidewater.admin();
      admin.changePolicy("billing", "charge", new PolicyEdit().retries(Duration.ofMillis(100)));
      tidewater.enqueue(JobRequest.of("charge", "order 17").queue("billing"));

      AtomicBoolean bankIsUp = new AtomicBoolean();
      Semaphore outcomes = new Semaphore(0);
      tidewater
          .worker("billing")
          .on(
              "charge",
              job -> {
                if (!bankIsUp.get()) {
                  throw JobFailure.retry("the bank is down");
                }
                System.out.println("charged " + job.text());
              })
          .onConfirmed((job, action, status) -> outcomes.release())
          .start();
      outcomes.acquire(2);

      for (JobView dead : admin.listDead(Selections.queue("billing"), 10, null).jobs()) {
        System.out.println("dead after " + dead.attempts() + " attempts: " + dead.lastError());
      }
      bankIsUp.set(true);
      admin.redrive(Selections.type("billing", "charge")).rate(100).run();
      outcomes.acquire();
    }
  }
}
