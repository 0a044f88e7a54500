package io.tidewater.log.salvage;

import io.tidewater.log.copy.LogMessage;
import io.tidewater.platform.Network;
import io.tidewater.protocol.message.Link;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.Reply;
import io.tidewater.protocol.message.ShardReply;

/** Lets a shard answer a node that salvages as it would a client that restores. */
public record SalvagerLink(Network network, int node, int shard) implements Link {
  @Override
  public void send(Message message) {
    int count = message instanceof ShardReply.Page page ? page.count() : 0;
    int leader = message instanceof Refusal.Redirect redirect ? redirect.leader() : 0;
    network.send(
        node, new LogMessage.Restored(shard, ((Reply) message).requestId(), count, leader));
  }

  @Override
  public void send(Message message, Runnable gone) {
    send(message);
    gone.run();
  }

  @Override
  public void close() {}
}
