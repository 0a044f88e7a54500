package io.tidewater.server.net;

import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.protocol.message.WorkerRequest;
import io.tidewater.protocol.wire.Tag;
import io.tidewater.server.runtime.NodeLoop;
import io.tidewater.transport.Connection;
import io.tidewater.transport.Receiver;
import io.tidewater.transport.TransportException;
import java.util.List;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries what happens on a client's connection from its I/O thread to the state machines. */
final class ClientSession implements Receiver {
  private static final Logger LOG = LoggerFactory.getLogger(ClientSession.class);

  private static final long ENQUEUE_TAG =
      Objects.requireNonNull(ShardRequest.Enqueue.class.getAnnotation(Tag.class)).value();

  private final NodeLoop loop;
  private final ReadGate gate;
  private final ClientLink link;

  /** It only ever turns on, so a worker's messages keep their order. */
  private boolean isWorker;

  ClientSession(NodeLoop loop, ReadGate gate, ClientLink link) {
    this.loop = loop;
    this.gate = gate;
    this.link = link;
  }

  @Override
  public void opened(Connection connection) {
    link.opened();
  }

  @Override
  public void received(Connection connection, List<Message> messages, int bytes) {
    long enqueueBytes = 0;
    for (Message message : messages) {
      isWorker |= message instanceof WorkerRequest;
      enqueueBytes += ClientLink.chargeOf(message);
    }
    gate.arrived(bytes, enqueueBytes);
    loop.execute(
        isWorker,
        () -> {
          messages.forEach(link::receive);
          gate.handled(bytes);
        });
  }

  @Override
  public void incomplete(Connection connection, int frameBytes, long tag) {
    if (tag >= 0) {
      gate.incomplete(frameBytes, tag == ENQUEUE_TAG);
    }
  }

  @Override
  public void released(List<Runnable> callbacks) {
    loop.execute(true, () -> callbacks.forEach(Runnable::run));
  }

  @Override
  public void closed(Connection connection, TransportException cause) {
    LOG.debug("The client at {} has gone: {}", connection.remoteAddress(), cause.getMessage());
    gate.close();
    loop.execute(isWorker, link::closed);
  }
}
