package io.tidewater.log.copy;

import io.tidewater.consensus.Group;
import io.tidewater.log.store.Damage;
import io.tidewater.log.store.Debt;
import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.checkpoint.Checkpointer;
import io.tidewater.log.store.files.PaymentTurn;
import io.tidewater.log.store.index.SpillFile;
import io.tidewater.protocol.NodeStats;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Pays a replica's {@link Debt}, a spill at a time: it fetches the owed records, and a checkpoint
 * writes the spill anew. It does so once the debt has stopped changing, and at once when the other
 * replicas are no majority with every payload.
 */
public final class Payments {
  private static final Logger LOG = LoggerFactory.getLogger(Payments.class);

  /** A leader holds no entries back for some seconds when that saves little. */
  private static final long STEADY_MILLIS = 3_000;

  /** A debt that loses one part in so many in that time would be gone in a minute. */
  private static final int LAPSING_PARTS = 20;

  /** Checking a spill's records in one turn would hold up enqueues. */
  private static final int RECORDS_PER_TURN = 512;

  /** An election also leaves a replica without its leader's word for a moment. */
  private static final long URGENT_AFTER_MILLIS = 500;

  /** By then this replica has heard of the end of a job that its peers no longer had. */
  private static final long MISSING_AFTER_MILLIS = 3_000;

  private static final long RETRY_MILLIS = 200;

  /** Where paying makes the log's writes slow, it takes one part in so many of the time. */
  private static final int URGENT_PARTS = 2;

  private static final int IDLE_PARTS = 16;

  /** A debt may turn urgent during a rest. */
  private static final long REST_MILLIS_MAX = 4_000;

  private static final class Payment {
    final SpillFile file;
    final long slowWrites;
    @Nullable Long writingSinceMillis;

    Payment(SpillFile file, long slowWrites) {
      this.file = file;
      this.slowWrites = slowWrites;
    }
  }

  private record Missing(long[] sequences, long atMillis) {}

  private final ShardStore store;
  private final Debt debt;
  private final Group group;
  private final Checkpointer checkpointer;
  private final Damage damage;
  private final OwedFetches fetches;
  private final PaymentTurn turn;
  private @Nullable Payment payment;
  private @Nullable Missing missing;
  private boolean announced;
  private boolean isSteady;
  private long watchedFromMillis;
  private long watchedCount;
  private long coveredAtMillis;
  private long notBeforeMillis = Long.MIN_VALUE;
  private long cursor = Long.MAX_VALUE;

  public Payments(
      ShardStore store, Group group, Checkpointer checkpointer, Damage damage, int replyBytes) {
    this.store = store;
    this.group = group;
    this.checkpointer = checkpointer;
    this.damage = damage;
    debt = store.debt();
    turn = store.storage().pace().paymentTurn();
    fetches = new OwedFetches(store, group, damage, replyBytes);
    debt.fetchFrom(fetches);
    coveredAtMillis = store.nowMillis();
    watchedFromMillis = coveredAtMillis;
  }

  /** Empty unless a payload may be on fewer disks than a majority because of this replica. */
  public String trouble() {
    return debt.count() == 0 || (debt.isPayable() && group.mayOwePayloads())
        ? ""
        : "it lacks the payloads of %d jobs, which it put off, and no majority is known to have them"
            .formatted(debt.count());
  }

  public NodeStats.@Nullable Debt stats() {
    return debt.count() == 0
        ? null
        : new NodeStats.Debt(debt.count(), store.nowMillis() - debt.sinceMillis());
  }

  public void serve(int asker, LogMessage.FetchOwed request) {
    fetches.serve(asker, request);
  }

  public void receive(int from, LogMessage.OwedFetched reply) {
    fetches.receive(from, reply);
  }

  public void stop() {
    if (payment != null) {
      payment = null;
      turn.end(store.nowMillis());
    }
    fetches.stop();
  }

  public void tick() {
    long now = store.nowMillis();
    fetches.tick();
    if (debt.count() == 0 || group.mayOwePayloads()) {
      coveredAtMillis = now;
    }
    announce();
    if (missing != null && now >= missing.atMillis + MISSING_AFTER_MILLIS) {
      // Repair asks every peer, in its log too, and finds out whether they are lost for good.
      store.noteDamaged(Arrays.stream(missing.sequences).filter(debt::contains).boxed().toList());
      missing = null;
    }
    if (payment != null) {
      endIfWritten(payment);
    }
    watchDebt(now);
    boolean isDue = (isUrgent() || isSteady) && now >= notBeforeMillis && debt.isPayable();
    if (payment == null && isDue && turn.take(now)) {
      begin(now);
    }
  }

  /** A debt that a drain is taking away would be paid for nothing, and in the drain's way. */
  private void watchDebt(long now) {
    boolean grew = debt.grewAtMillis() >= watchedFromMillis;
    if (grew || now >= watchedFromMillis + STEADY_MILLIS) {
      boolean lapses = (watchedCount - debt.count()) * LAPSING_PARTS > watchedCount;
      isSteady = !grew && (isSteady || !lapses);
      watchedFromMillis = now;
      watchedCount = debt.count();
    }
  }

  private boolean isUrgent() {
    return store.nowMillis() - coveredAtMillis >= URGENT_AFTER_MILLIS;
  }

  private void announce() {
    boolean isLasting = debt.count() > 0 && store.nowMillis() - debt.sinceMillis() >= STEADY_MILLIS;
    if (isLasting && !announced) {
      LOG.info(
          "Shard {} has put off payloads here, as the disk was slow or the CPU short",
          store.shard());
    } else if (announced && !isLasting) {
      LOG.info("Shard {} owes no payloads here any more", store.shard());
    }
    announced = isLasting;
  }

  private void begin(long now) {
    if (debt.last() >= store.durable().coldBelow()) {
      checkpointer.spillAll();
    }
    SpillFile file = nextFile();
    if (file == null) {
      notBeforeMillis = now + RETRY_MILLIS;
      turn.end(now);
    } else {
      cursor = file.first();
      payment = new Payment(file, group.strain().slowWrites());
      long silences = fetches.silences();
      long[] wanted = payableIn(file);
      fetches.fetch(wanted, records -> fetched(wanted, records, fetches.silences() == silences));
    }
  }

  /**
   * The newest first, since the oldest may finish before their turn. It goes round, so that records
   * which cannot be had hold up no others.
   */
  private @Nullable SpillFile nextFile() {
    NavigableMap<Long, SpillFile> files = store.cold().filesByFirst().descendingMap();
    for (var part : List.of(files.tailMap(cursor, false), files.headMap(cursor, true))) {
      for (SpillFile file : part.values()) {
        if (file.owedBytes() > 0
            && store.storage().space().canWrite(file.liveBytes() + file.owedBytes())
            && payableIn(file).length > 0) {
          return file;
        }
      }
    }
    return null;
  }

  private long[] payableIn(SpillFile file) {
    return Arrays.stream(Debt.owedIn(file))
        .filter(each -> !store.isRuined(each) && store.loose().get(each) == null)
        .toArray();
  }

  private void fetched(long[] wanted, Map<Long, byte[]> records, boolean allAnswered) {
    if (payment == null) {
      return;
    }
    LOG.debug(
        "Shard {} has fetched {} of {} owed records", store.shard(), records.size(), wanted.length);
    debt.setGathering(true);
    adopt(records.values().iterator());
    if (records.isEmpty()) {
      notBeforeMillis = store.nowMillis() + RETRY_MILLIS;
    }
    if (missing == null && allAnswered && records.size() < wanted.length) {
      long[] left = Arrays.stream(wanted).filter(each -> !records.containsKey(each)).toArray();
      missing = new Missing(left, store.nowMillis());
    }
  }

  private void adopt(Iterator<byte[]> records) {
    if (payment == null) {
      return;
    }
    for (int i = 0; i < RECORDS_PER_TURN && records.hasNext(); i++) {
      damage.mend(records.next());
    }
    if (records.hasNext()) {
      store.storage().platform().background().later(() -> adopt(records));
    } else {
      payment.writingSinceMillis = store.nowMillis();
      checkpointer.hurry();
      debt.setGathering(false);
    }
  }

  private void endIfWritten(Payment begun) {
    Long sinceMillis = begun.writingSinceMillis;
    if (sinceMillis != null
        && store.loose().between(begun.file.first(), begun.file.last()).isEmpty()) {
      long now = store.nowMillis();
      boolean wasInTheWay = group.strain().slowWrites() > begun.slowWrites;
      int parts = !wasInTheWay ? 1 : isUrgent() ? URGENT_PARTS : IDLE_PARTS;
      turn.end(now + Math.min(REST_MILLIS_MAX, (parts - 1) * (now - sinceMillis)));
      payment = null;
    }
  }
}
