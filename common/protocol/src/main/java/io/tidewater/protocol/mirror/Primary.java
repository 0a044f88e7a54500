package io.tidewater.protocol.mirror;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.PolicyChange;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import java.util.function.Consumer;

/**
 * The primary, as a standby's state machines reach it. Each call gets one answer, later and on the
 * caller's thread. A failure comes as its reason.
 */
public interface Primary {
  /** For a node that has no way to another cluster. */
  Primary OUT_OF_REACH =
      new Primary() {
        @Override
        public void readMap(Mirroring of, Consumer<ClusterMap> done, Consumer<String> failed) {}

        @Override
        public void changeClosing(Mirroring of, PolicyChange change, Runnable tried) {}

        @Override
        public void pull(
            Mirroring of,
            ShardRequest.Pull request,
            Consumer<ShardReply.Pulled> done,
            Consumer<String> failed) {}
      };

  /** As one of its nodes has it. */
  void readMap(Mirroring of, Consumer<ClusterMap> done, Consumer<String> failed);

  /** Tries an edit of its policy {@link Replaced}. Its map tells whether that worked. */
  void changeClosing(Mirroring of, PolicyChange change, Runnable tried);

  /** Fails the calls that are still being tried. */
  default void abandonCalls() {}

  /** Gives the request its ID, and takes it to the shard that owns its hashes. */
  void pull(
      Mirroring of,
      ShardRequest.Pull request,
      Consumer<ShardReply.Pulled> done,
      Consumer<String> failed);
}
