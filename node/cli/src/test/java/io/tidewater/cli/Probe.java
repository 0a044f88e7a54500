package io.tidewater.cli;

import io.tidewater.protocol.message.Message;
import io.tidewater.server.node.Node;
import io.tidewater.transport.Connection;
import io.tidewater.transport.Handshake;
import io.tidewater.transport.Receiver;
import io.tidewater.transport.Settings;
import io.tidewater.transport.Transport;
import io.tidewater.transport.TransportException;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** One bare connection to a node, for what the client would never do. */
final class Probe implements Receiver {
  final CompletableFuture<Connection> opened = new CompletableFuture<>();
  final CompletableFuture<TransportException> ended = new CompletableFuture<>();
  final BlockingQueue<Message> heard = new LinkedBlockingQueue<>();
  final Connection connection;

  Probe(Transport transport, String address) {
    this(transport, address, Handshake.Hello.ofClient(0, 0, ""), Settings.of(Node.codec()));
  }

  Probe(Transport transport, String address, Handshake.Hello hello, Settings settings) {
    connection = transport.connect(address, hello, settings, this);
  }

  /** The next message. Fails if the connection has ended. */
  Message next() throws InterruptedException {
    Message message;
    while ((message = heard.poll(100, TimeUnit.MILLISECONDS)) == null) {
      if (ended.isDone()) {
        throw new AssertionError("the connection ended", ended.join());
      }
    }
    return message;
  }

  @Override
  public void opened(Connection which) {
    opened.complete(which);
  }

  @Override
  public void received(Connection which, List<Message> messages, int bytes) {
    heard.addAll(messages);
  }

  @Override
  public void closed(Connection which, TransportException cause) {
    ended.complete(cause);
  }
}
