package io.tidewater.recipes.spring;

import io.tidewater.client.Tidewater;
import io.tidewater.client.Worker;
import org.jspecify.annotations.Nullable;
import org.springframework.context.SmartLifecycle;
import org.springframework.stereotype.Component;

/** Takes jobs once every other bean has started, and finishes them before any stops. */
@Component
class MailWorker implements SmartLifecycle {
  private final Worker.Builder handlers;
  private volatile @Nullable Worker worker;

  MailWorker(Tidewater tidewater, Mailer mailer) {
    handlers = tidewater.worker("mail").on("welcome", job -> mailer.welcome(job.text()));
  }

  @Override
  public void start() {
    worker = handlers.start();
    // The client's threads are daemons. This one keeps a process with no web server alive.
    new Thread(worker::join, "mail-worker").start();
  }

  @Override
  public void stop() {
    if (worker != null) {
      worker.close();
      worker = null;
    }
  }

  @Override
  public boolean isRunning() {
    return worker != null;
  }
}
