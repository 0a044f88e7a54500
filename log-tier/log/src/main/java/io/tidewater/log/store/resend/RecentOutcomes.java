package io.tidewater.log.store.resend;

import io.tidewater.log.store.entry.Changes.OutcomeBlock;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Outcome.Action;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.agrona.collections.Int2IntHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Which leases were lately failed or released. A job's status keeps no trace of a release, nor of a
 * failure once the job has moved on, so a resend of one would be called stale.
 *
 * <p>Dispatchers number their leases consecutively, so each takes two bits of a word in a block.
 */
public final class RecentOutcomes {

  /** Twice the time for which a client resends. */
  private static final long KEEP_MILLIS = 120_000;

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

  public RecentOutcomes copy(long nowMillis) {
    RecentOutcomes copy = new RecentOutcomes(wordsMax);
    all().forEach(block -> copy.apply(block, nowMillis));
    return copy;
  }

  public static boolean covers(Action action) {
    return ACTIONS.contains(action);
  }

  public static OutcomeBlock recordOf(LeaseToken lease, Action action) {
    int bits = (ACTIONS.indexOf(action) + 1) << shiftOf(lease);
    return new OutcomeBlock(blockOf(lease), false, new long[] {pack(wordOf(lease), bits)});
  }

  public @Nullable Action of(LeaseToken lease) {
    Block block = blocks.get(blockOf(lease));
    int bits = block == null ? 0 : (block.words.get(wordOf(lease)) >>> shiftOf(lease)) & 3;
    return bits == 0 ? null : ACTIONS.get(bits - 1);
  }

  /** Whether a recent ending of this lease may have been dropped for lack of memory. */
  public boolean mayHaveForgotten(LeaseToken lease) {
    Block block = blocks.get(blockOf(lease));
    return block != null && block.hasGaps;
  }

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

  public void forgetOld(long nowMillis) {
    while (!blocks.isEmpty()
        && nowMillis - blocks.firstEntry().getValue().seenMillis > KEEP_MILLIS) {
      empty(blocks.pollFirstEntry().getValue());
    }
  }

  public List<OutcomeBlock> all() {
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

  private static long blockOf(LeaseToken lease) {
    return Math.floorDiv(lease.leaseId(), LEASES_PER_BLOCK);
  }

  private static int wordOf(LeaseToken lease) {
    return Math.floorMod(lease.leaseId(), LEASES_PER_BLOCK) / LEASES_PER_WORD;
  }

  private static int shiftOf(LeaseToken lease) {
    return 2 * Math.floorMod(lease.leaseId(), LEASES_PER_WORD);
  }

  private static long pack(int word, int bits) {
    return ((long) word << Integer.SIZE) | Integer.toUnsignedLong(bits);
  }
}
