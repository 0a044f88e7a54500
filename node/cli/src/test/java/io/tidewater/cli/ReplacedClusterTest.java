package io.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.client.Tidewater;
import io.tidewater.client.Worker;
import java.nio.file.Path;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Another cluster takes the address of a worker's own. */
@Timeout(180)
final class ReplacedClusterTest {
  @TempDir Path folder;

  @Test
  void theWorkerEndsItsHandlersBeforeItSaysThatItHasStopped() throws Exception {
    CountDownLatch began = new CountDownLatch(1);
    AtomicBoolean ended = new AtomicBoolean();
    try (LocalCluster lost = start("lost", 0);
        Tidewater client = Tidewater.connect(lost.addresses().getFirst())) {
      client.enqueue("t", "");
      Worker worker =
          client
              .worker()
              .onAny(_ -> {
                began.countDown();
                try {
                  Thread.sleep(600_000);
                } finally {
                  ended.set(true);
                }
              })
              .start();
      began.await();
      lost.kill(1);

      String address = lost.addresses().getFirst();
      int port = Integer.parseInt(address.substring(address.lastIndexOf(':') + 1));
      try (var _ = start("restored", port)) {
        assertThatThrownBy(worker::join).hasMessageContaining("another cluster");
        assertThat(ended).isTrue();
      }
    }
  }

  private LocalCluster start(String name, int port) throws Exception {
    return LocalCluster.start(
        new LocalCluster.Settings(folder.resolve(name))
            .nodes(1)
            .firstPort(port)
            .quotaBytes(300 << 20));
  }
}
