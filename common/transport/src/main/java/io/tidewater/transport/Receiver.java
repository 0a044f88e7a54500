package io.tidewater.transport;

import io.tidewater.protocol.message.Message;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Hears what happens on a connection. It runs on the I/O thread, so it must not block. */
public interface Receiver {
  /** The handshake has succeeded. Nothing is sent or received before this. */
  default void opened(Connection connection) {}

  /**
   * The messages of one read, in a list that the receiver may keep.
   *
   * @param bytes their size on the wire
   */
  void received(Connection connection, List<Message> messages, int bytes);

  /**
   * A read has ended inside a frame of this size, header included. It follows that read's {@link
   * #received}, and is repeated for each read until the frame is whole.
   *
   * @param tag of the message in it, or -1 if too little has come to tell
   */
  default void incomplete(Connection connection, int frameBytes, int arrivedBytes, long tag) {}

  /** Where the unfinished frame is to wait until it is whole, or null for in memory. */
  default @Nullable SpoolFile fileForFrame() {
    return null;
  }

  /** That file took no more of the frame, which has lost nothing. */
  default void fileFailed(IOException cause) {}

  /** The other side has nothing to say yet, but the way to it and back is open. */
  default void beat(Connection connection) {}

  /** The last call; it also reports a dial that failed. */
  void closed(Connection connection, TransportException cause);
}
