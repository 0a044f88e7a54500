package io.tidewater.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class UncaughtTest {
  private final Transport transport = new Transport(1);
  private final IoThread thread = transport.threads().get(0);
  private final BlockingQueue<Throwable> reported = new LinkedBlockingQueue<>();

  @BeforeEach
  void listen() throws Exception {
    thread
        .loop()
        .submit(() ->
            Thread.currentThread()
                .setUncaughtExceptionHandler((where, failure) -> reported.add(failure)))
        .get();
  }

  @AfterEach
  void close() {
    thread.host(null);
    transport.close();
  }

  @Test
  void aRepeatedTaskThatThrowsIsReportedAndRunsAgain() throws InterruptedException {
    Uncaught.repeat(thread.loop(), 1, UncaughtTest::fail);
    assertTwoReports();
  }

  @Test
  void soIsARoundOfAnIoThread() throws InterruptedException {
    thread.host(
        new IoThread.Guest() {
          @Override
          public void work() {
            fail();
          }

          @Override
          public boolean hasWork() {
            return true;
          }

          @Override
          public long dueNanos() {
            return System.nanoTime();
          }
        });
    assertTwoReports();
  }

  private void assertTwoReports() throws InterruptedException {
    assertThat(reported.poll(30, TimeUnit.SECONDS)).hasMessage("a bug");
    assertThat(reported.poll(30, TimeUnit.SECONDS)).hasMessage("a bug");
  }

  private static void fail() {
    throw new IllegalStateException("a bug");
  }
}
