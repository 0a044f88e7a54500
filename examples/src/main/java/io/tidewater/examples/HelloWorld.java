package io.tidewater.examples;

import io.tidewater.client.Tidewater;
import java.util.concurrent.CompletableFuture;

/** Enqueues one job and runs it. */
public final class HelloWorld {
  private HelloWorld() {}

  public static void main(String[] args) {
    CompletableFuture<String> greeted = new CompletableFuture<>();
    try (Tidewater tidewater = Tidewater.connect(args[0])) {
      tidewater.enqueue("greet", "world");
      tidewater.worker().on("greet", job -> greeted.complete(job.text())).start();
      System.out.println("Hello, " + greeted.join());
    }
  }
}
