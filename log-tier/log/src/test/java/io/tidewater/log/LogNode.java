package io.tidewater.log;

import io.tidewater.consensus.Consensus;
import io.tidewater.consensus.ConsensusMessage;
import io.tidewater.consensus.Group;
import io.tidewater.log.ballast.Ballast;
import io.tidewater.log.batch.BatchMessage;
import io.tidewater.log.copy.LogMessage;
import io.tidewater.log.lead.NoRelay;
import io.tidewater.log.lead.ShardLeader;
import io.tidewater.log.quota.QuotaMessage;
import io.tidewater.log.salvage.Salvage;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.message.LimitMessage;
import io.tidewater.protocol.message.Link;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.world.Program;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A node with only consensus and the log tier. Its relay takes nothing, and it has no issuer. */
final class LogNode implements Program {
  static final long MEMORY_BYTES = 200_000;

  final Ballast ballast;
  final Consensus consensus;
  final Platform platform;
  final LogTier log;
  final Map<Integer, Group> groups = new TreeMap<>();
  @Nullable ShardLeader leader;

  /** The latest of each shard. */
  final Map<Integer, ShardLeader> leaders = new HashMap<>();

  LogNode(Platform bare, long quotaBytes) throws IOException {
    this(bare, quotaBytes, MEMORY_BYTES, Long.MAX_VALUE);
  }

  LogNode(Platform bare, long quotaBytes, long memoryBytes, long walBytesMax) throws IOException {
    bare.disk().syncAll();
    ballast = new Ballast(bare, quotaBytes);
    platform = ballast.platform();
    consensus = Salvage.recoverLog(ballast, Math.min(walBytesMax, LogTier.walBytesFor(quotaBytes)));
    log = new LogTier(platform, consensus, ballast, quotaBytes, memoryBytes, this::attach);
  }

  private ShardLeader.Listener attach(ShardLeader attached) {
    leader = attached;
    leaders.put(attached.shard(), attached);
    return new NoRelay();
  }

  @Override
  public void receive(int from, Message message) {
    if (message instanceof LogMessage logMessage) {
      log.receive(from, logMessage);
    } else if (message instanceof BatchMessage batchMessage) {
      log.receive(from, batchMessage);
    } else if (message instanceof QuotaMessage quotaMessage) {
      log.receive(from, quotaMessage);
    } else if (!(message instanceof LimitMessage.HorizonWanted)) {
      consensus.receive(from, (ConsensusMessage) message);
    }
  }

  @Override
  public void receive(Link client, Message message) {
    log.receive(client, (ShardRequest) message);
  }

  @Override
  public void tick() {
    consensus.tick();
    log.tick();
  }

  @Override
  public void flush() {
    log.flush();
    consensus.flush();
    log.flush();
    consensus.flush();
  }
}
