package io.tidewater.transport;

import io.tidewater.protocol.message.Message;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;

/** A receiver that a test can wait on. */
final class Recorder implements Receiver {
  final CompletableFuture<Connection> opened = new CompletableFuture<>();
  final CompletableFuture<TransportException> closed = new CompletableFuture<>();
  final BlockingQueue<Message> messages = new LinkedBlockingQueue<>();
  final BlockingQueue<Integer> incomplete = new LinkedBlockingQueue<>();
  volatile @Nullable SpoolFile file;

  @Override
  public @Nullable SpoolFile fileForFrame() {
    return file;
  }

  @Override
  public void fileFailed(IOException cause) {
    file = null;
  }

  @Override
  public void opened(Connection connection) {
    opened.complete(connection);
  }

  @Override
  public void received(Connection connection, List<Message> batch, int bytes) {
    messages.addAll(batch);
  }

  @Override
  public void incomplete(Connection connection, int frameBytes, int arrivedBytes, long tag) {
    incomplete.add(frameBytes);
  }

  @Override
  public void closed(Connection connection, TransportException cause) {
    closed.complete(cause);
  }
}
