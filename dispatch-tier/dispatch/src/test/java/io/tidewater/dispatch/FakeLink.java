package io.tidewater.dispatch;

import io.tidewater.protocol.message.Link;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.WorkerRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A worker's connection to one dispatcher. */
final class FakeLink implements Link {
  /** While set, the worker reads nothing, so deliveries stay in the dispatcher's socket. */
  boolean stuck;

  boolean closed;

  private long socketBytes = 1 << 20;

  private final Rig rig;
  private final Rig.Node node;
  private final Consumer<Message> worker;
  private final List<Runnable> unsent = new ArrayList<>();
  private final List<Message> held = new ArrayList<>();

  FakeLink(Rig rig, Rig.Node node, Consumer<Message> worker) {
    this.rig = rig;
    this.node = node;
    this.worker = worker;
  }

  void request(WorkerRequest request) {
    node.handle(dispatcher -> dispatcher.receive(this, request));
  }

  @Override
  public void send(Message message) {
    if (!stuck && !closed) {
      rig.after(Rig.HOP, () -> worker.accept(message));
    }
  }

  @Override
  public void send(Message message, Runnable gone) {
    send(message);
    if (stuck && !closed) {
      unsent.add(gone);
      held.add(message);
    } else {
      node.handle(_ -> gone.run());
    }
  }

  /** A stuck link takes a little more, and if that ends its oldest message, passes that on. */
  void trickle(boolean endsMessage) {
    socketBytes--;
    if (endsMessage && !unsent.isEmpty()) {
      Runnable gone = unsent.removeFirst();
      Message message = held.removeFirst();
      rig.after(Rig.HOP, () -> worker.accept(message));
      node.handle(_ -> gone.run());
    }
  }

  boolean hasUnsent() {
    return !unsent.isEmpty();
  }

  @Override
  public long unsentBytes() {
    return socketBytes;
  }

  @Override
  public void close() {
    closed = true;
    node.handle(dispatcher -> {
      unsent.forEach(Runnable::run);
      unsent.clear();
      dispatcher.closed(this);
    });
  }
}
