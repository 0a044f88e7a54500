package io.tidewater.world;

import io.tidewater.platform.Component;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.message.Link;
import io.tidewater.protocol.message.Message;
import java.io.IOException;

/** What a host runs: a component, and where its messages go. */
public interface Program extends Component {
  /** Builds the program for one life of its host. */
  interface Starter<P extends Program> {
    P start(Platform platform) throws IOException;
  }

  default void receive(int from, Message message) {
    throw new AssertionError("unexpected message from node " + from + ": " + message);
  }

  default void receive(Link client, Message message) {
    throw new AssertionError("unexpected message from a client: " + message);
  }

  default void closed(Link client) {}

  /** For each tick, those missed in a pause too: how long a client's event would have waited. */
  default void lagged(long nanos) {}

  @Override
  default void tick() {}

  @Override
  default void flush() {}
}
