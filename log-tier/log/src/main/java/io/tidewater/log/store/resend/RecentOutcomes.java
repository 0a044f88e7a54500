package io.tidewater.log.store.resend;

import io.tidewater.log.store.entry.Changes.OutcomeBlock;
import io.tidewater.log.store.entry.ShardTable;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Outcome.Action;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.agrona.collections.Int2IntHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Which leases have lately ended and left their jobs unfinished. A job's status keeps no trace of
 * that once the job has moved on, and its attempts may even have gone back. So a resend would be
 * called stale, or take effect again.
 *
 * <p>Dispatchers number their leases consecutively, so each takes two bits of a word in a block.
 */
public final class RecentOutcomes implements ShardTable<OutcomeBlock> {

  /** Twice the time for which a client or a dispatcher resends. */
  static final long KEEP_MILLIS = 120_000;

  private static final int LEASES_PER_BLOCK = 1 << 16;
  private static final int LEASES_PER_WORD = Integer.SIZE / 2;

  /** A lease's two bits are one more than its ending's place here. */
  private static final List<Action> ACTIONS =
      List.of(Action.FAIL, Action.FAIL_PERMANENTLY, Action.RELEASE);

  private static final class Block {
    Int2IntHashMap words = new Int2IntHashMap(0);
    boolean hasGaps;
    long seenMillis;
  }

  /** The one that changed last comes last. */
  private final SequencedMap<Long, Block> blocks = new LinkedHashMap<>();

  private final int wordsMax;
  private int words;

  public RecentOutcomes(int wordsMax) {
    this.wordsMax = wordsMax;
  }

  public static boolean covers(Action action) {
    return ACTIONS.contains(action);
  }

  /** The two bits are full, so any other ending stands under the ID's complement. */
  public static OutcomeBlock recordOf(long leaseId, Action action) {
    return covers(action) ? recordOf(leaseId, ACTIONS.indexOf(action) + 1) : recordOf(~leaseId, 1);
  }

  /** The lease's completion has made its follow-ups. That takes the other bit of the complement. */
  public static OutcomeBlock recordOfFollowUps(long leaseId) {
    return recordOf(~leaseId, 2);
  }

  public boolean hasMadeFollowUps(LeaseToken lease) {
    return (bitsOf(~lease.leaseId()) & 2) != 0;
  }

  private static OutcomeBlock recordOf(long id, int bits) {
    return new OutcomeBlock(blockOf(id), false, new long[] {pack(wordOf(id), bits << shiftOf(id))});
  }

  /** Null unless it was failed or released. */
  public @Nullable Action of(LeaseToken lease) {
    int bits = bitsOf(lease.leaseId());
    return bits == 0 ? null : ACTIONS.get(bits - 1);
  }

  public boolean hasEnded(LeaseToken lease) {
    return bitsOf(lease.leaseId()) != 0 || bitsOf(~lease.leaseId()) != 0;
  }

  private int bitsOf(long id) {
    Block block = blocks.get(blockOf(id));
    return block == null ? 0 : (block.words.get(wordOf(id)) >>> shiftOf(id)) & 3;
  }

  /** Whether a recent ending of this lease may have been dropped for lack of memory. */
  public boolean mayHaveForgotten(LeaseToken lease) {
    return hasGaps(lease.leaseId()) || hasGaps(~lease.leaseId());
  }

  private boolean hasGaps(long id) {
    Block block = blocks.get(blockOf(id));
    return block != null && block.hasGaps;
  }

  @Override
  public void apply(OutcomeBlock more, long nowMillis) {
    Block block = blocks.computeIfAbsent(more.number(), _ -> new Block());
    blocks.putLast(more.number(), block);
    block.seenMillis = nowMillis;
    block.hasGaps |= more.hasGaps();
    words -= block.words.size();
    for (long packed : more.words()) {
      int word = (int) (packed >>> Integer.SIZE);
      block.words.put(word, block.words.get(word) | (int) packed);
    }
    words += block.words.size();
    for (var oldestFirst = blocks.values().iterator(); words > wordsMax; ) {
      empty(oldestFirst.next());
    }
  }

  @Override
  public void forgetOld(long nowMillis) {
    while (!blocks.isEmpty()
        && nowMillis - blocks.firstEntry().getValue().seenMillis > KEEP_MILLIS) {
      empty(blocks.pollFirstEntry().getValue());
    }
  }

  @Override
  public List<OutcomeBlock> rows() {
    List<OutcomeBlock> all = new ArrayList<>(blocks.size());
    blocks.forEach((number, block) -> {
      long[] packed = new long[block.words.size()];
      int[] count = {0};
      block.words.forEachInt((word, bits) -> packed[count[0]++] = pack(word, bits));
      all.add(new OutcomeBlock(number, block.hasGaps, packed));
    });
    return all;
  }

  private void empty(Block block) {
    words -= block.words.size();
    block.words = new Int2IntHashMap(0);
    block.hasGaps = true;
  }

  private static long blockOf(long id) {
    return Math.floorDiv(id, LEASES_PER_BLOCK);
  }

  private static int wordOf(long id) {
    return Math.floorMod(id, LEASES_PER_BLOCK) / LEASES_PER_WORD;
  }

  private static int shiftOf(long id) {
    return 2 * Math.floorMod(id, LEASES_PER_WORD);
  }

  private static long pack(int word, int bits) {
    return ((long) word << Integer.SIZE) | Integer.toUnsignedLong(bits);
  }
}
