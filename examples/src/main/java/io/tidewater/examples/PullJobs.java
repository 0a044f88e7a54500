package io.tidewater.examples;

import io.tidewater.client.JobRequest;
import io.tidewater.client.Leases;
import io.tidewater.client.Tidewater;
import io.tidewater.protocol.Delivery;
import io.tidewater.protocol.Outcome;
import java.time.Duration;
import java.util.List;

/** Takes a delayed job by hand, with no worker, and reports its outcome. */
public final class PullJobs {
  private PullJobs() {}

  public static void main(String[] args) {
    try (Tidewater tidewater = Tidewater.connect(args[0])) {
      tidewater.enqueue(
          JobRequest.of("remind", "tea").queue("later").delay(Duration.ofMillis(500)));
      Leases leases = tidewater.leases();
      for (Delivery got : leases.lease("later", List.of(), 10, 20_000, 0).jobs().join()) {
        Outcome done = Outcome.of(got.lease(), Outcome.Action.COMPLETE);
        System.out.println(got.job().type() + ": " + leases.report(List.of(done)).join().get(0));
      }
    }
  }
}
