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
import org.jspecify.annotations.Nullable;

/**
 * A machine whose state is a digest of all proposals, and which holds consensus to its contract.
 */
public final class DigestMachine implements StateMachine {
  record State(Checkpoint place, long digest) {}

  private record Kept(long index, long walPosition, byte[] data) {}

  private static final Codec<State> CODEC = Codec.of(State.class);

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

  private final Cluster cluster;
  private final Cluster.Node node;
  private final Platform platform;
  private final int id;
  private final List<Kept> kept = new ArrayList<>();
  private final Map<Long, byte[]> proposed = new HashMap<>();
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
      durable = bytes == null ? new State(Checkpoint.NONE, 0) : CODEC.decode(bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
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
    digest = digest * 1_000_003 + Arrays.hashCode(essenceOf(data)) + index;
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
  public void startedLeading(long term) {
    assertThat(leading).isFalse();
    leading = true;
    cluster.history(id).leads(platform.self(), term, group.applied().index(), digest);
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
      State state = new State(group.checkpointAt(index), cluster.history(id).digestAt(index));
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
      save(state, () -> install(state));
    }
  }

  @Override
  public Room room() {
    return room;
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
      lastIndex = state.place.index();
      kept.clear();
    }
    group.install(state.place);
  }

  private void save(State state, Runnable then) {
    if (state.place.index() <= durable.place.index()) {
      then.run();
      return;
    }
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
