package io.tidewater.log.store;

import io.tidewater.log.store.entry.EntryBuilder;
import io.tidewater.log.store.entry.LogEntry;
import io.tidewater.log.store.index.SpillFile;
import java.util.Arrays;
import java.util.Map;
import java.util.function.Consumer;
import org.roaringbitmap.RoaringBitmap;

/**
 * The jobs that a replica knows from cut entries, and whose records it has yet to write. A debt is
 * paid when a checkpoint has put the record in a spill file, and lapses when the job finishes.
 */
public final class Debt {
  /** The replicas that have the records. */
  public interface Holders {
    /** Gives the intact records that could be had in time, by number. */
    void fetch(long[] sequences, Consumer<Map<Long, byte[]>> done);
  }

  /** A smaller job's description and rows cost about as much as its record. */
  private static final long JOB_BYTES_MIN = 512;

  private final SequenceBits owed = new SequenceBits();
  private final SequenceBits ruined;
  private Holders holders = (_, done) -> done.accept(Map.of());
  private boolean gathering;
  private long count;
  private long last;
  private long sinceMillis;
  private long grewAtMillis;

  Debt(SequenceBits ruined) {
    this.ruined = ruined;
  }

  /** Whether putting off an entry's records would save much of what its jobs cost the disk. */
  public static boolean isWorthIt(LogEntry entry) {
    return entry.jobs() > 0
        && EntryBuilder.recordsEnd(entry.bytes()) >= entry.jobs() * JOB_BYTES_MIN;
  }

  public void fetchFrom(Holders peers) {
    holders = peers;
  }

  Holders holders() {
    return holders;
  }

  void add(long sequence, long nowMillis) {
    sinceMillis = count == 0 ? nowMillis : sinceMillis;
    grewAtMillis = nowMillis;
    owed.add(sequence);
    count++;
    last = Math.max(last, sequence);
  }

  void recover(SpillFile file, long nowMillis) {
    Arrays.stream(owedIn(file)).forEach(sequence -> add(sequence, nowMillis));
  }

  void lapse(long sequence) {
    if (count > 0 && owed.remove(sequence)) {
      count--;
    }
  }

  /** A checkpoint has written this file, with every record that it does not list as owed. */
  public void settle(SpillFile file) {
    if (count > 0 && file.kept() == null) {
      Arrays.stream(file.sequencesOf(RoaringBitmap.andNot(file.live(), file.owed())))
          .forEach(this::lapse);
    }
  }

  public static long[] owedIn(SpillFile file) {
    return file.sequencesOf(RoaringBitmap.and(file.owed(), file.live()));
  }

  /** Whether a spill's fetched records are being taken in, so that writing it should wait. */
  public boolean isGathering() {
    return gathering;
  }

  public void setGathering(boolean isUnderWay) {
    gathering = isUnderWay;
  }

  public boolean contains(long sequence) {
    return owed.contains(sequence);
  }

  public long count() {
    return count;
  }

  /** The highest number that has been owed. */
  public long last() {
    return last;
  }

  /** Whether it owes a record that a peer may still have. */
  public boolean isPayable() {
    return count() > ruined.size() || (count() > 0 && !owed.without(ruined).isEmpty());
  }

  /** Whether it owes a record that every peer lacks too. */
  public boolean hasUnpayable() {
    return !ruined.isEmpty() && owed.without(ruined).size() < count();
  }

  /** When it last rose from nothing, or this process found it. */
  public long sinceMillis() {
    return sinceMillis;
  }

  public long grewAtMillis() {
    return grewAtMillis;
  }
}
