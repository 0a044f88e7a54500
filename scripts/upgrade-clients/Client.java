import io.tidewater.client.JobRequest;
import io.tidewater.client.Tidewater;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Enqueues and works until its input ends, and prints what happens for check-upgrades.py. */
final class Client {
  private Client() {}

  public static void main(String[] args) throws InterruptedException {
    Thread input = Thread.startVirtualThread(Client::awaitEndOfInput);
    try (Tidewater tidewater = Tidewater.connect(args[0])) {
      Thread.startVirtualThread(() -> work(tidewater));
      for (int number = 0; input.isAlive(); number++) {
        String text = String.valueOf(number);
        tidewater.enqueue(JobRequest.of("t", text).queue("java").id("java-" + number));
        say("saved", text);
        Thread.sleep(20);
      }
    }
  }

  private static void work(Tidewater tidewater) {
    try {
      tidewater.worker("java").on("t", job -> say("ran", job.text())).start().join();
    } catch (RuntimeException e) {
      System.err.println("The worker has stopped: " + e.getMessage());
    }
  }

  private static void awaitEndOfInput() {
    try {
      System.in.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void say(String what, String number) {
    System.out.println(what + " " + number + " " + System.currentTimeMillis() / 1000.0);
  }
}
