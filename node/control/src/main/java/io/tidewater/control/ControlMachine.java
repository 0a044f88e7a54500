package io.tidewater.control;

import io.tidewater.consensus.Checkpoint;
import io.tidewater.consensus.Group;
import io.tidewater.consensus.Room;
import io.tidewater.consensus.StateMachine;
import io.tidewater.platform.Background;
import io.tidewater.platform.Disk;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.MapDelta;
import io.tidewater.protocol.wire.Codec;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/** A replica of the control group. Its state is the map, and each entry of its log is a delta. */
final class ControlMachine implements StateMachine {
  static final StoredFile<ControlMessage.State> FILE =
      new StoredFile<>("state", ControlMessage.State.class);
  static final ControlMessage.State EMPTY =
      new ControlMessage.State(Checkpoint.NONE, ClusterMap.NONE);

  private static final Codec<MapDelta> DELTAS = Codec.of(MapDelta.class);
  private static final Codec<ClusterMap> MAPS = Codec.of(ClusterMap.class);

  /** Opens an entry that is a whole map. A delta opens with its cluster's ID, which is never 0. */
  private static final byte WHOLE_MAP = 0;

  private static final long RETRY_MILLIS = 500;

  private final Platform platform;
  private final Group group;
  private final MapCache cache;
  private final Checkpoint recovered;
  private ClusterMap map;
  private long leadingTerm;
  private boolean checkpointWanted;
  private boolean writing;
  private boolean closed;
  private long writeAtMillis = Long.MIN_VALUE;
  private long fetchAtMillis = Long.MIN_VALUE;

  ControlMachine(Platform platform, Group group, MapCache cache, ControlMessage.State stored) {
    this.platform = platform;
    this.group = group;
    this.cache = cache;
    recovered = stored.checkpoint();
    map = stored.map();
    cache.offer(map, List.of());
  }

  Group group() {
    return group;
  }

  ClusterMap map() {
    return map;
  }

  /** 0 unless this replica leads. */
  long leadingTerm() {
    return leadingTerm;
  }

  void propose(MapDelta delta) {
    group.propose(DELTAS.encode(delta));
  }

  /** Gives the index of an entry that leaves the map and its version as they are. */
  long proposeNothing() {
    return propose(ClusterMap.NONE);
  }

  long propose(ClusterMap whole) {
    byte[] bytes = MAPS.encode(whole);
    return group.propose(ByteBuffer.allocate(1 + bytes.length).put(WHOLE_MAP).put(bytes).array());
  }

  /** The replica is gone. Its file may still be written until {@link #isWriting} turns false. */
  void close() {
    closed = true;
    leadingTerm = 0;
  }

  boolean isWriting() {
    return writing;
  }

  ControlMessage.State state() {
    return new ControlMessage.State(group.applied(), map);
  }

  void install(ControlMessage.State state) {
    if (!writing && state.checkpoint().index() > group.applied().index()) {
      write(
          state,
          () -> {
            if (state.checkpoint().index() > group.applied().index()) {
              map = state.map();
              cache.offer(map, List.of());
              group.install(state.checkpoint());
            }
          });
    }
  }

  void tick() {
    if (checkpointWanted
        && !writing
        && map.version() > 0
        && platform.clock().monotonicMillis() >= writeAtMillis) {
      checkpointWanted = false;
      ControlMessage.State state = state();
      write(state, () -> group.checkpointed(state.checkpoint().index()));
    }
  }

  @Override
  public Checkpoint recovered() {
    return recovered;
  }

  @Override
  public void apply(long index, byte[] data, long walPosition) {
    if (data[0] == WHOLE_MAP) {
      ClusterMap whole = MAPS.decode(Arrays.copyOfRange(data, 1, data.length));
      map = whole.version() > map.version() ? whole : map;
      cache.offer(map, List.of());
      return;
    }
    MapDelta delta = DELTAS.decode(data);
    if (delta.follows(map)) {
      map = delta.applyTo(map);
      cache.offer(null, List.of(delta));
      cache.offer(map, List.of());
    }
  }

  @Override
  public void startedLeading(long term) {
    leadingTerm = term;
  }

  @Override
  public void stoppedLeading() {
    leadingTerm = 0;
  }

  @Override
  public void checkpointWanted(long index) {
    checkpointWanted = true;
  }

  @Override
  public void catchUpFrom(int leader) {
    long nowMillis = platform.clock().monotonicMillis();
    if (!writing && nowMillis >= fetchAtMillis) {
      fetchAtMillis = nowMillis + RETRY_MILLIS;
      platform.network().send(leader, new ControlMessage.FetchState());
    }
  }

  @Override
  public Room room() {
    return Room.AVAILABLE;
  }

  private void write(ControlMessage.State state, Runnable then) {
    writing = true;
    Disk disk = platform.disk();
    platform
        .background()
        .run(
            Background.Pool.READ,
            () -> {
              FILE.write(disk, state.map().formatVersion(), state);
              return state;
            },
            _ -> {
              writing = false;
              if (!closed) {
                then.run();
              }
            },
            failure -> {
              StoredFile.tolerateFullDisk(failure);
              writing = false;
              checkpointWanted = true;
              writeAtMillis = platform.clock().monotonicMillis() + RETRY_MILLIS;
            });
  }
}
