package io.tidewater.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.platform.Background.Pool;
import io.tidewater.platform.Index;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.wire.Codec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A machine whose state is a digest of all proposals, and which holds consensus to its contract. A
 * proposal is its own payload, which is needed for ever unless the cluster abridges it.
 */
public final class DigestMachine implements StateMachine {
  record State(Checkpoint place, long digest, long[] owed) {}

  private record Kept(long index, long walPosition, byte[] data) {}

  private static final Codec<State> CODEC = Codec.of(State.class);

  private static final long CUT_MARK = 0x6375_7420_6f75_7421L;
  private static final int CUT_BYTES = Long.BYTES + Integer.BYTES;

  final Group group;
  long digest;
  long lastIndex;
  boolean leading;
  public int catchUps;
  int abridged;
  int leftInDoubt;
  public boolean checkpointing = true;
  Room room = Room.AVAILABLE;
  boolean catchingUp = true;
  boolean paying = true;

  private final Cluster cluster;
  private final Cluster.Node node;
  private final Platform platform;
  private final int id;
  private final List<Kept> kept = new ArrayList<>();
  private final Map<Long, byte[]> proposed = new HashMap<>();
  private final TreeSet<Long> owed = new TreeSet<>();
  private State durable;
  private boolean busy;
  private boolean removed;

  DigestMachine(Cluster cluster, Cluster.Node node, int id, Group group) {
    this.cluster = cluster;
    this.node = node;
    this.id = id;
    this.group = group;
    platform = node.platform;
    try {
      byte[] bytes = platform.index().get(key());
      durable = bytes == null ? new State(Checkpoint.NONE, 0, new long[0]) : CODEC.decode(bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Arrays.stream(durable.owed).forEach(owed::add);
    digest = durable.digest;
    lastIndex = durable.place.index();
  }

  void propose(byte[] data) {
    proposed.put(group.propose(data), data);
  }

  void discard() {
    removed = true;
    write(new Index.Delete(key()));
  }

  @Override
  public Checkpoint recovered() {
    return durable.place;
  }

  @Override
  public void apply(long index, byte[] data, long walPosition) {
    assertThat(index).isGreaterThan(lastIndex).isEqualTo(group.applied().index());
    lastIndex = index;
    if (isCut(data)) {
      owed.add(index);
      cluster.world.count("payload put off");
    }
    cluster.history(id).hashes.add(hashOf(data));
    digest = digest * 1_000_003 + hashOf(data) + index;
    cluster.history(id).applied(platform.self(), index, group.applied().term(), digest);
    if (walPosition == UNWRITTEN) {
      assertThat(leading).as("only a leader runs ahead of its disk").isTrue();
      cluster.world.count("applied before it was written");
    } else {
      written(data, walPosition);
    }
    byte[] own = proposed.remove(index);
    if (own != null) {
      assertThat(Arrays.equals(data, own)).as("a leader applies what it proposed").isTrue();
    }
  }

  @Override
  public boolean appliesUnwritten() {
    return true;
  }

  @Override
  public void written(byte[] data, long walPosition) {
    kept.add(new Kept(group.storedIndex(), walPosition, data));
  }

  @Override
  public byte[] abridge(byte[] data) {
    abridged++;
    return essenceOf(data);
  }

  @Override
  public byte @Nullable [] cut(byte[] data) {
    if (!cluster.cutsEntries || data.length <= CUT_BYTES) {
      return null;
    }
    assertThat(cluster.history(id).hashes.contains(hashOf(data)))
        .as("only a committed proposal is cut")
        .isTrue();
    return ByteBuffer.allocate(CUT_BYTES).putLong(CUT_MARK).putInt(hashOf(data)).array();
  }

  @Override
  public boolean owesPayloads() {
    return !owed.isEmpty();
  }

  int owedCount() {
    return owed.size();
  }

  /** Whether a restart would find the payload of an entry that this replica has stored. */
  boolean holds(long index) {
    return index <= group.storedIndex() && !owed.contains(index);
  }

  /** Drops what a leader's clock has of its own. */
  private long inWorldTime(long monotonicMillis) {
    return cluster.world.nowMillis() - (platform.clock().monotonicMillis() - monotonicMillis);
  }

  /** Pays only when it must, which is the worst that a machine may do. */
  void tick() {
    if (leading && group.followedAtMillis() != Group.NEVER) {
      cluster.history(id).wasFollowed(group.term(), inWorldTime(group.followedAtMillis()));
    }
    if (!paying || busy || owed.isEmpty() || group.mayOwePayloads()) {
      return;
    }
    long through = group.storedIndex();
    List<Long> fetched =
        owed.headSet(through, true).stream()
            .filter(index -> cluster.holders(id, index) > 0)
            .toList();
    if (!fetched.isEmpty()) {
      long[] left = owedThrough(through).filter(index -> !fetched.contains(index)).toArray();
      write(
          new State(group.checkpointAt(through), cluster.history(id).digestAt(through), left),
          () -> {
            fetched.forEach(owed::remove);
            cluster.world.count("payloads paid");
          });
    }
  }

  @Override
  public void startedLeading(long term) {
    assertThat(leading).isFalse();
    leading = true;
    cluster.history(id).leads(platform.self(), term, group.applied().index(), digest);
    cluster.history(id).inherits(term, inWorldTime(group.predecessorsFollowedAtMillis()));
  }

  @Override
  public void stoppedLeading() {
    assertThat(leading).isTrue();
    leading = false;
    leftInDoubt += proposed.size();
    proposed.clear();
  }

  @Override
  public void checkpointWanted(long index) {
    assertThat(index).isLessThanOrEqualTo(group.storedIndex());
    if (!busy && checkpointing) {
      State state =
          new State(
              group.checkpointAt(index),
              cluster.history(id).digestAt(index),
              owedThrough(index).toArray());
      save(
          state,
          () -> {
            kept.stream().filter(entry -> entry.index <= index).forEach(this::checkStillReadable);
            kept.removeIf(entry -> entry.index <= index);
            group.checkpointed(index);
          });
    }
  }

  @Override
  public void catchUpFrom(int leader) {
    DigestMachine source = cluster.machineOrNull(leader, id);
    State state = source == null ? null : source.durable;
    if (catchingUp && !busy && state != null && state.place.index() > group.applied().index()) {
      // It gets what it has missed from the source, and so inherits that part of the source's debt.
      long applied = group.applied().index();
      long[] debt =
          LongStream.concat(
                  owedThrough(applied), LongStream.of(state.owed).filter(index -> index > applied))
              .toArray();
      State fetched = new State(state.place, state.digest, debt);
      save(fetched, () -> install(fetched));
    }
  }

  @Override
  public Room room() {
    return room;
  }

  private LongStream owedThrough(long index) {
    return owed.headSet(index, true).stream().mapToLong(Long::longValue);
  }

  @Override
  public boolean isCut(byte[] data) {
    return data.length == CUT_BYTES && ByteBuffer.wrap(data).getLong() == CUT_MARK;
  }

  private int hashOf(byte[] data) {
    return isCut(data)
        ? ByteBuffer.wrap(data).getInt(Long.BYTES)
        : Arrays.hashCode(essenceOf(data));
  }

  private byte[] essenceOf(byte[] data) {
    return data.length > cluster.essentialBytes
        ? Arrays.copyOf(data, cluster.essentialBytes)
        : data;
  }

  private void install(State state) {
    if (state.place.index() > group.applied().index()) {
      catchUps++;
      cluster.world.count("state installed");
      digest = state.digest;
      Arrays.stream(state.owed).forEach(owed::add);
      lastIndex = state.place.index();
      kept.clear();
    }
    group.install(state.place);
  }

  private void save(State state, Runnable then) {
    if (state.place.index() <= durable.place.index()) {
      then.run();
    } else {
      write(state, then);
    }
  }

  private void write(State state, Runnable then) {
    busy = true;
    platform
        .background()
        .run(
            Pool.MAINTENANCE,
            () -> {
              if (!removed) {
                Index.Change put = new Index.Put(key(), CODEC.encode(state));
                platform.index().write(List.of(put));
              }
              return state;
            },
            _ -> saved(state, then),
            _ -> saved(null, then));
  }

  private void saved(@Nullable State state, Runnable then) {
    busy = false;
    if (state != null && !removed) {
      durable = state;
      then.run();
    }
  }

  private void checkStillReadable(Kept entry) {
    if (!cluster.hasDamagedFiles(platform.self())) {
      ByteBuffer bytes = ByteBuffer.allocate(entry.data.length);
      try {
        node.consensus.walReader().read(entry.walPosition, bytes);
      } catch (IOException e) {
        throw new AssertionError("entry " + entry.index + " left before its checkpoint", e);
      }
      assertThat(Arrays.equals(bytes.array(), entry.data)).as("entry reads back").isTrue();
    }
  }

  private void write(Index.Change change) {
    try {
      platform.index().write(List.of(change));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private byte[] key() {
    return new byte[] {(byte) id};
  }
}
