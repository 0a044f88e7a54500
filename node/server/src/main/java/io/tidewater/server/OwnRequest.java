package io.tidewater.server;

import io.tidewater.protocol.message.Link;
import io.tidewater.protocol.message.Message;
import java.util.concurrent.CompletableFuture;

/** A request from within the process, which needs no token. */
final class OwnRequest implements Link {
  final CompletableFuture<Message> reply = new CompletableFuture<>();

  @Override
  public void send(Message message) {
    reply.complete(message);
  }

  @Override
  public void send(Message message, Runnable gone) {
    send(message);
    gone.run();
  }

  @Override
  public void close() {
    reply.cancel(false);
  }
}
