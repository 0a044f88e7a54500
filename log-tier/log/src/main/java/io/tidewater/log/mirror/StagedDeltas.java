package io.tidewater.log.mirror;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidewater.log.copy.PageInParts;
import io.tidewater.log.lead.ShardLeader;
import io.tidewater.log.life.JobState.LaterPayload;
import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.StoreReads;
import io.tidewater.log.store.entry.Changes;
import io.tidewater.log.store.entry.JobRecords;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.entry.Mirrored;
import io.tidewater.log.store.entry.Note;
import io.tidewater.log.store.entry.Status;
import io.tidewater.protocol.Hashes;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.PolicyChange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;

/**
 * Keeps a standby's {@link Delta}s until they add up to a snapshot, and then applies them. Each is
 * the payload of a record that is no job. So there may be any number, and checkpoints, catch-ups
 * and the quota treat them like all records.
 */
public final class StagedDeltas {
  private static final String TYPE = "delta";
  private static final long RETRY_MILLIS = 1_000;

  private final ShardLeader leader;
  private final ShardStore store;
  private final RandomGenerator random;
  private final int entryBytes;
  private long retryAtMillis = Long.MIN_VALUE;

  StagedDeltas(ShardLeader leader, RandomGenerator random, int entryBytes) {
    this.leader = leader;
    this.random = random;
    this.entryBytes = entryBytes;
    store = leader.store();
  }

  public static boolean isHolder(Job record) {
    return record.version() != null
        && record.queue().equals(PolicyChange.RESTORE_QUEUE)
        && record.type().equals(TYPE);
  }

  /** Puts the delta's record among the others of its page, and returns the state that lists it. */
  Mirrored stage(
      byte[] delta, long number, Mirrored state, List<byte[]> records, List<JobRef> statuses) {
    long now = store.storage().platform().clock().wallMillis();
    Job holder =
        new Job(newId(), PolicyChange.RESTORE_QUEUE, TYPE, now, now, Map.of(), delta)
            .asVersion(number);
    ByteBuf record = Unpooled.buffer(delta.length + 256);
    JobRecords.append(record, number, Objects.requireNonNull(state.source()).seal(), holder);
    records.add(ByteBufUtil.getBytes(record));
    records.sort(Comparator.comparingLong(each -> JobRecords.sequenceAt(each, 0)));
    statuses.add(
        new JobRef(
            number,
            JobKey.hashOf(holder.id()),
            holder.lane(),
            record.writerIndex(),
            now,
            Status.of(new LaterPayload()),
            0,
            0,
            null,
            null));
    statuses.sort(Comparator.comparingLong(JobRef::sequence));
    List<Long> staged = new ArrayList<>(state.staged());
    staged.add(number);
    return state.withStaged(staged);
  }

  /** With another shard's hash, it would be removed as a stray. */
  private String newId() {
    Hashes own = leader.hashRange().served();
    while (true) {
      String id = Long.toHexString(random.nextLong());
      long hash = JobKey.hashOf(id);
      if (hash >= own.first() && hash <= own.last()) {
        return id;
      }
    }
  }

  /**
   * Applies the oldest. To do that again after a failover is harmless, as no later one has begun.
   */
  void applyNext(Mirrored state, Runnable done) {
    long number = state.staged().getFirst();
    StoreReads reads = leader.reads().promptly();
    reads.find(
        new long[] {number},
        found ->
            reads.load(
                found.values(),
                loaded -> {
                  Job holder = loaded.get(number);
                  if (holder == null) {
                    retryAtMillis = store.nowMillis() + RETRY_MILLIS;
                    done.run();
                  } else {
                    Delta delta = Delta.CODEC.decode(holder.payload());
                    apply(delta, delta.statuses(), state, done);
                  }
                }));
  }

  /** Whether the oldest could not be read just now. Repair fetches it from a peer. */
  boolean isWaitingForRepair() {
    return store.nowMillis() < retryAtMillis;
  }

  private void apply(Delta delta, List<JobRef> statuses, Mirrored state, Runnable done) {
    int countMax = entryBytes / 8 + state.staged().size();
    long[] found = delta.removalsFrom(store, countMax);
    // The primary has none of the records that hold deltas.
    LongStream removed = LongStream.of(found).filter(each -> !state.staged().contains(each));
    if (found.length == countMax) {
      var some = new Changes(statuses, removed.toArray(), null, 0);
      PageInParts.propose(
          leader, List.of(), some, entryBytes, () -> apply(delta, List.of(), state, done));
      return;
    }
    List<Note> notes = new ArrayList<>();
    if (delta.tables() != null) {
      notes.addAll(store.notes().tombstonesInStandby());
      notes.addAll(delta.tables().rows());
      leader
          .hashRange()
          .adopt(Objects.requireNonNull(state.source()).seal(), delta.tables().lastTicks());
    }
    Mirrored rest = state.withStaged(state.staged().subList(1, state.staged().size()));
    notes.add(rest.staged().isEmpty() ? rest : rest.reaching(state.snapshot()));
    long[] withHolder =
        LongStream.concat(removed, LongStream.of(state.staged().getFirst())).toArray();
    var last = new Changes(statuses, withHolder, null, 0).withNotes(notes);
    PageInParts.propose(leader, List.of(), last, entryBytes, done);
  }
}
