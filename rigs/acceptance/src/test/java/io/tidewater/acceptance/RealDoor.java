package io.tidewater.acceptance;

import io.tidewater.model.history.Answer;
import io.tidewater.model.history.Call;
import io.tidewater.model.script.Door;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** A door in real time, with a thread for each call. */
final class RealDoor implements Door {
  /** One interface of the product. It throws an {@link IOException} for an unknown answer. */
  interface Calls {
    Answer make(Call call) throws IOException, InterruptedException;
  }

  private final long originNanos = System.currentTimeMillis() * 1_000_000 - System.nanoTime();
  private final Calls calls;

  RealDoor(Calls calls) {
    this.calls = calls;
  }

  @Override
  public CompletableFuture<Answer> send(Call call) {
    return CompletableFuture.supplyAsync(() -> make(call), Thread::startVirtualThread);
  }

  private Answer make(Call call) {
    try {
      return calls.make(call);
    } catch (IOException e) {
      // A policy can name only a limit that exists.
      return call instanceof Call.SetLimit ? make(call) : new Answer.Unknown();
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public CompletableFuture<?> sleep(long millis) {
    return new CompletableFuture<Boolean>().completeOnTimeout(true, millis, TimeUnit.MILLISECONDS);
  }

  @Override
  public long nowNanos() {
    return originNanos + System.nanoTime();
  }

  @Override
  public long skewMillis() {
    return 30;
  }

  @Override
  public String queueSuffix() {
    return calls instanceof SqsCalls sqs && sqs.isFifo() ? ".fifo" : "";
  }

  @Override
  public String idPrefixOf(String queue) {
    return calls instanceof SqsCalls ? queue + ":" : "";
  }

  /** A gateway tries a call for 15 s. */
  @Override
  public long lateMillis() {
    return LossyLink.HOLDS_MILLIS_MAX + 15_000;
  }
}
