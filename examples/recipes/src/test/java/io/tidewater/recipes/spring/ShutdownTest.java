package io.tidewater.recipes.spring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidewater.embedded.EmbeddedTidewater;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.springframework.boot.SpringApplication;
import org.springframework.context.Lifecycle;
import org.springframework.context.support.GenericApplicationContext;

final class ShutdownTest {
  @AutoClose private final EmbeddedTidewater node = EmbeddedTidewater.start();
  private final BlockingQueue<String> events = new LinkedBlockingQueue<>();
  private final CountDownLatch maySend = new CountDownLatch(1);

  private final class SlowMailer implements Mailer, Lifecycle {
    @Override
    public void welcome(String address) throws InterruptedException {
      events.add("sending");
      maySend.await();
      events.add("sent");
    }

    @Override
    public void start() {}

    @Override
    public void stop() {
      events.add("stopped");
    }

    @Override
    public boolean isRunning() {
      return true;
    }
  }

  @Test
  void aRunningJobCompletesBeforeTheBeansThatItUsesAreStopped() throws InterruptedException {
    var application = new SpringApplication(Application.class);
    application.addInitializers((GenericApplicationContext beans) ->
        beans.registerBean(SlowMailer.class, SlowMailer::new, bean -> bean.setPrimary(true)));
    var context = application.run("--tidewater.servers=" + node.address());
    context.getBean(SignUp.class).register("ada");
    assertThat(events.take()).isEqualTo("sending");

    Thread shutdown = Thread.ofPlatform().start(context::close);
    await().atMost(Duration.ofMinutes(2)).until(() -> shutdown.getState() != Thread.State.RUNNABLE);
    maySend.countDown();
    shutdown.join();

    assertThat(events).containsExactly("sent", "stopped");
    assertThat(node.client().admin().lookUp("mail", "welcome/ada")).isEmpty();
  }
}
