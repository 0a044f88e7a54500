package io.tidewater.server.node;

import io.tidewater.platform.Component;
import io.tidewater.protocol.message.Link;
import io.tidewater.protocol.message.Message;

/** State machines that share a thread, and take messages from peers and clients. */
public interface Side extends Component {
  void receive(int from, Message message);

  void receive(Link client, Message message);

  void closed(Link client);

  /** Runs a callback that these state machines gave out. */
  default void run(Runnable callback) {
    callback.run();
  }
}
