package io.tidewater.transport;

import io.tidewater.protocol.message.Link;
import io.tidewater.protocol.message.Message;
import java.net.SocketAddress;
import org.jspecify.annotations.Nullable;

/** The listening end of a client's connection, over a socket or within the process. Thread-safe. */
public interface Line extends Link {
  /** Queues a message to share the write of the next one, or of {@link #flush}. */
  void sendLater(Message message);

  void flush();

  /** Closes, and tells the other side why. */
  void turnAway(TransportException cause);

  /** While false nothing more is read, which holds the sender back. It is not taken for dead. */
  void setReading(boolean reading);

  @Nullable SocketAddress remoteAddress();
}
