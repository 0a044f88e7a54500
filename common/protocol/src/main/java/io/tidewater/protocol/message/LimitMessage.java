package io.tidewater.protocol.message;

import io.tidewater.protocol.Epoch;
import io.tidewater.protocol.Hashes;
import io.tidewater.protocol.Horizon;
import io.tidewater.protocol.Limit;
import io.tidewater.protocol.SlowStart;
import io.tidewater.protocol.wire.Extension;
import io.tidewater.protocol.wire.Tag;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How a queue's limits are kept. Its issuer, the leader of the shard that owns the hash of its
 * name, divides them among its dispatchers. While that shard is silent, another stands in. A
 * request is repeated until it is answered, and a node that does not lead the shard ignores it.
 */
public sealed interface LimitMessage extends Message {
  /** How often a dispatcher with limited jobs asks for permits. */
  long ASK_MILLIS = 50;

  /** A request that goes unanswered this long is sent to every replica of its shard. */
  long RESEND_MILLIS = 200;

  /** A dispatcher uses its starts only for this long after it has heard from the issuer. */
  long STARTS_LAST_MILLIS = 4 * ASK_MILLIS;

  /** Nor for longer than this after it made its request, as the answer may be a late repeat. */
  long STARTS_LAST_MILLIS_MAX = 1_000;

  /**
   * Once their requests are {@link #STARTS_LAST_MILLIS} old, dispatchers use only this long's
   * starts between them, and one each. The next issuer leaves room for those.
   */
  long LATE_STARTS_MILLIS = 25;

  /** A horizon that is further ahead than this is reviewed, as its lease may have ended. */
  long FAR_MILLIS = 45_000;

  String queue();

  /** For a shard's leader. */
  sealed interface ToLeader extends LimitMessage {
    int shard();
  }

  /**
   * A dispatcher holds nothing of a limit that this leaves out. It has one request open at a time.
   *
   * @param standIn the queue's home shard is silent, so this one is to issue in its place
   * @param holder a random number that the dispatcher keeps for as long as it keeps count
   * @param epoch that of its last answer
   * @param lostTrack a lease of that epoch has left the dispatcher, and may still be open
   */
  @Tag(190)
  record PermitsWanted(
      int shard,
      String queue,
      boolean standIn,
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
   * for one term, since only that term's leader knows which they were.
   *
   * @param raise only for a shard that has been counted in this epoch
   * @param review likewise: it is to lower its own horizon to what its leases need. Reviews are
   *     numbered among the epochs
   */
  @Tag(192)
  record CountLeases(
      int shard,
      String queue,
      Epoch epoch,
      long term,
      long mapVersion,
      @Nullable Raise raise,
      @Extension(270) @Nullable Epoch review)
      implements ToLeader {}

  /**
   * A later {@link Horizon}, for all hashes but these.
   *
   * @param review the last that every shard has answered, since when none needs more than this
   */
  record Raise(
      long untilMillis,
      List<Hashes> except,
      @Extension(271) @Nullable Epoch review,
      @Extension(324) @Nullable List<Horizon.Distant> distant) {
    public static final Raise NONE = new Raise(0, List.of(), null, null);
  }

  /** Answers a {@link CountLeases}, with no count if that was for another term. */
  @Tag(193)
  record LeasesCounted(int counted, String queue, Epoch epoch, long term, @Nullable Count count)
      implements ToLeader {
    @Override
    public int shard() {
      return epoch.shard();
    }
  }

  /** Answers a {@link CountLeases} whose epoch the shard has left behind, or has forgotten. */
  @Tag(194)
  record CountRefused(String queue, Epoch epoch, Epoch latest) implements ToLeader {
    @Override
    public int shard() {
      return epoch.shard();
    }
  }

  /**
   * From a shard to the issuer: it would like to record limited leases that last until then.
   *
   * @param untilMillis 0 asks for a review instead
   */
  @Tag(195)
  record HorizonWanted(
      int shard, String queue, boolean standIn, int asker, Hashes hashes, long untilMillis)
      implements ToLeader {}

  /** It is void at a shard that has answered a review after {@code asOf}. */
  @Tag(196)
  record HorizonGranted(
      int shard, String queue, long untilMillis, @Extension(274) @Nullable Epoch asOf)
      implements ToLeader {}

  /** From the issuer. A shard that is in another epoch ignores it. */
  @Tag(320)
  record LogStarts(int shard, String queue, Epoch epoch, long number, List<SlowStart> starts)
      implements ToLeader {}

  /**
   * Answers a {@link LogStarts} with the last start of each of its limits, in order.
   *
   * @param full the shard has no room for the starts of further limits
   */
  @Tag(321)
  record StartsLogged(
      int logger,
      String queue,
      Epoch epoch,
      long number,
      Hashes hashes,
      List<SlowStart> last,
      boolean full)
      implements ToLeader {
    @Override
    public int shard() {
      return epoch.shard();
    }
  }

  /** From a new issuer to its shard's replicas. Only the one that led in that term answers. */
  @Tag(322)
  record QuietWanted(int shard, String queue, long term) implements ToLeader {
    @Override
    public boolean isAdvisory() {
      return true;
    }
  }

  /** That term's issuer has stopped, and for so long has let no dispatcher have or keep a start. */
  @Tag(323)
  record Quiet(int shard, String queue, long term, long millis) implements ToLeader {
    @Override
    public boolean isAdvisory() {
      return true;
    }
  }

  /**
   * The leases, by type, that were open in a range of hashes when the epoch began and still are.
   * Those of tenants with a concurrency are counted by tenant too.
   */
  record Count(
      Hashes hashes,
      Map<String, Integer> open,
      Horizon horizon,
      @Extension(272) @Nullable Reviewed reviewed,
      @Extension(6102) @Nullable Map<String, Integer> openByTenant) {
    public Count(
        Hashes hashes, Map<String, Integer> open, Horizon horizon, @Nullable Reviewed reviewed) {
      this(hashes, open, horizon, reviewed, null);
    }
  }

  /** A shard's own horizon, some time after its last review. */
  record Reviewed(Epoch review, long allowedUntilMillis) {}

  /**
   * A dispatcher's use of one limit.
   *
   * @param held the most jobs that may run at the dispatcher until it is answered
   * @param demand how many it would like to run; {@link #ALL} if jobs wait for the limit
   * @param inUse whether jobs wait for the limit, or have lately started
   * @param keptStarts starts that it may still use, or whose jobs wait for their leases to be
   *     recorded
   * @param unusedStarts starts that it gives back
   * @param claims only for a rate whose starts are logged
   */
  record Want(
      Limit.Name limit,
      int held,
      int demand,
      boolean inUse,
      int keptStarts,
      int unusedStarts,
      @Extension(320) @Nullable Claims claims) {
    public static final int ALL = Integer.MAX_VALUE;
  }

  /**
   * A dispatcher's claims to a slow rate's starts, which it numbers from a random point. Each is
   * for one lease. Those between the two numbers have ended, and their jobs did not start.
   *
   * @param open whether a lease holds claim {@code next}
   */
  record Claims(long lastUsed, long next, boolean open) {
    public boolean wasUnused(long claim) {
      return claim > lastUsed && claim < next;
    }
  }

  /**
   * Jobs may start while fewer than {@code runningMax} run, and this many more may start. Under a
   * slow rate, a start is only leave to make a claim.
   *
   * @param granted the decision on an open claim, once there is one
   */
  record Permit(int runningMax, int starts, @Extension(321) @Nullable Boolean granted) {}
}
