package io.tidewater.server.net;

import io.tidewater.protocol.message.Link;
import io.tidewater.protocol.message.Message;

/** Where the messages from the network go. It is called on the state-machine thread. */
public interface Endpoint {
  void receive(int from, Message message);

  void receive(Link client, Message message);

  void closed(Link client);
}
