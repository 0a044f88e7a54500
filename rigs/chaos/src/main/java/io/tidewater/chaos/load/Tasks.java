package io.tidewater.chaos.load;

import io.tidewater.chaos.history.Promise;
import io.tidewater.chaos.history.Recorder;
import java.io.IOException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/** Virtual threads that stop together. One that dies of a surprising reply fails the run. */
final class Tasks {
  interface Task {
    void run() throws IOException, InterruptedException;
  }

  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final ExecutorService loops = Executors.newVirtualThreadPerTaskExecutor();
  private final Recorder history;
  private volatile boolean stopping;

  Tasks(Recorder history) {
    this.history = history;
  }

  void start(Task task) {
    threads.execute(() -> attempt(task));
  }

  void repeat(long restMillis, Task task) {
    loops.execute(() -> {
      while (!stopping) {
        boolean answered = attempt(task);
        attempt(() -> Thread.sleep(answered ? restMillis : Math.max(restMillis, 50)));
      }
    });
  }

  /** Lets every call end, so that each is in the history. */
  void stop() throws InterruptedException {
    stopping = true;
    loops.close();
    threads.shutdown();
    if (!threads.awaitTermination(3, TimeUnit.MINUTES)) {
      history.breach(
          Promise.AVAILABLE, "a call was still open three minutes after the load stopped");
    }
  }

  private boolean attempt(Task task) {
    try {
      task.run();
      return true;
    } catch (IOException e) {
      return false; // A call that may have had an effect has recorded itself as unknown.
    } catch (InterruptedException | RuntimeException e) {
      history.breach(
          Promise.TRUE_ANSWERS,
          "a client could not handle a reply: " + e + " at " + e.getStackTrace()[0]);
      return false;
    }
  }
}
