package io.tidewater.protocol.message;

import io.tidewater.protocol.Epoch;
import io.tidewater.protocol.Limit;
import io.tidewater.protocol.wire.Tag;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How a queue's limits are kept. Its issuer, the leader of the shard that owns the hash of its
 * name, divides them among its dispatchers. A request is repeated until it is answered, and a node
 * that does not lead the shard ignores it.
 */
public sealed interface LimitMessage extends Message {
  /** How often a dispatcher with limited jobs asks for permits. */
  long ASK_MILLIS = 50;

  /** A request that goes unanswered this long is sent to every replica of its shard. */
  long RESEND_MILLIS = 200;

  String queue();

  /** For a shard's leader. */
  sealed interface ToLeader extends LimitMessage {
    int shard();
  }

  /**
   * A dispatcher holds nothing of a limit that this leaves out. It has one request open at a time.
   *
   * @param holder a random number that the dispatcher keeps for as long as it keeps count
   * @param epoch that of its last answer
   * @param lostTrack a lease of that epoch has left the dispatcher, and may still be open
   */
  @Tag(190)
  record PermitsWanted(
      int shard,
      String queue,
      long holder,
      long number,
      @Nullable Epoch epoch,
      boolean lostTrack,
      List<Want> wants)
      implements ToLeader {}

  /**
   * Has a permit for each want, in order.
   *
   * @param counting no slots can be given yet, since the epoch's leases are still being counted
   */
  @Tag(191)
  record PermitsGranted(
      String queue, long holder, long number, Epoch epoch, boolean counting, List<Permit> permits)
      implements LimitMessage {}

  /**
   * From the issuer: record no more leases of earlier epochs, and count those that are open. It is
   * for one term, since a later leader would not know of a later epoch that had overtaken it.
   */
  @Tag(192)
  record CountLeases(int shard, String queue, Epoch epoch, long term, long mapVersion)
      implements ToLeader {}

  /** Answers a {@link CountLeases}, with no count if that was for another term. */
  @Tag(193)
  record LeasesCounted(int counted, String queue, Epoch epoch, long term, @Nullable Count count)
      implements ToLeader {
    @Override
    public int shard() {
      return epoch.shard();
    }
  }

  /**
   * The leases, by type, that were open in a range of hashes when the epoch began and still are.
   */
  record Count(long firstHash, long lastHash, Map<String, Integer> open) {}

  /**
   * A dispatcher's use of one limit.
   *
   * @param held the most jobs that may run at the dispatcher until it is answered
   * @param demand how many it would like to run; {@link #ALL} if jobs wait for the limit
   * @param inUse whether jobs wait for the limit, or have lately started
   * @param keptStarts starts that it may still use
   * @param unusedStarts starts that it gives back
   */
  record Want(
      Limit.Name limit, int held, int demand, boolean inUse, int keptStarts, int unusedStarts) {
    public static final int ALL = Integer.MAX_VALUE;
  }

  /** Jobs may start while fewer than {@code runningMax} run, and this many more may start. */
  record Permit(int runningMax, int starts) {}
}
