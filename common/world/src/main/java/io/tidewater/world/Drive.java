package io.tidewater.world;

import io.tidewater.platform.DamagedIndexException;
import io.tidewater.platform.Disk;
import io.tidewater.platform.DiskFile;
import io.tidewater.platform.DiskFullException;
import io.tidewater.platform.Index;
import io.tidewater.platform.SetAside;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A host's disk, with the faults that a test can give it. */
public final class Drive implements Disk {
  /** Unwinds the task in which the process died. */
  static final class Crash extends Error {
    final boolean powerLoss;

    Crash(boolean powerLoss) {
      super("armed crash", null, false, false);
      this.powerLoss = powerLoss;
    }
  }

  /** The failure that {@link #failNextSync} causes. */
  public static final class SyncFailedException extends IOException {
    SyncFailedException(String name) {
      super("Input/output error while syncing " + name);
    }
  }

  /** The failure that {@link #failReads} and {@link #breakSector} cause. */
  public static final class ReadFailedException extends IOException {
    ReadFailedException() {
      super("Input/output error");
    }
  }

  /** A copy of the data directory, such as a backup. */
  public static final class Snapshot {
    private final Map<String, Inode> files = new TreeMap<>();
    private final MemoryIndex.Tables tables;

    private Snapshot(Drive drive) {
      copy(drive.files, files);
      tables = drive.index.snapshot();
    }
  }

  /** Atomically unlinks one name and links another. Either may be absent. */
  private record NameChange(String folder, String unlinked, String linked, @Nullable Inode file) {
    void applyTo(Map<String, Inode> names) {
      names.remove(unlinked);
      if (file != null) {
        names.put(linked, file);
      }
    }
  }

  private final World world;
  private final MemoryIndex index = new MemoryIndex(this);
  private final TreeMap<String, MemoryIndex> oldIndexes = new TreeMap<>();
  private final TreeMap<String, Inode> files = new TreeMap<>();
  private final TreeMap<String, Inode> syncedNames = new TreeMap<>();
  private final List<NameChange> unsyncedNames = new ArrayList<>();
  private long capacityBytes = 1L << 40;
  private int filesMax = Integer.MAX_VALUE;
  private long overstatedBytes;
  private long latencyNanos = 300_000;
  long readQueueNanos;
  long readDelayNanos;
  long maintenanceQueueNanos;
  private long peakBytes;
  private long writtenBytes;
  private long logSyncs;
  private boolean failNextSync;
  private boolean punches = true;
  private boolean links = true;
  private @Nullable String refusedFolder;
  private String unreadableFolder = "";
  private int readsToPass;
  private int readsToFail;
  private int changesUntilCrash;
  private @Nullable Crash armed;

  Drive(World world) {
    this.world = world;
  }

  public MemoryIndex index() {
    return index;
  }

  /** The files and the index together. */
  public long usedBytes() {
    long bytes = index.sizeBytes();
    for (MemoryIndex old : oldIndexes.values()) {
      bytes += old.sizeBytes();
    }
    for (Inode file : new HashSet<>(files.values())) {
      bytes += file.usedBytes();
    }
    return bytes;
  }

  @Override
  public long usedBytes(String folder) {
    if (folder.isEmpty()) {
      return usedBytes();
    }
    return within(files, folder + "/").values().stream()
            .distinct()
            .mapToLong(Inode::usedBytes)
            .sum()
        + within(oldIndexes, folder + "/").values().stream()
            .mapToLong(MemoryIndex::sizeBytes)
            .sum();
  }

  /** The most that any write has needed, an index write counting as wholly new bytes. */
  public long peakBytes() {
    return peakBytes;
  }

  /** All that has been written to files, the index aside. */
  public long writtenBytes() {
    return writtenBytes;
  }

  /** How often a file of the write-ahead log has been synced. */
  public long logSyncs() {
    return logSyncs;
  }

  /** Every file's size by its full name. */
  public NavigableMap<String, Integer> fileSizes() {
    NavigableMap<String, Integer> sizes = new TreeMap<>();
    files.forEach((name, file) -> sizes.put(name, file.size()));
    return sizes;
  }

  /** A write that would take {@link #usedBytes} past this fails. Overwriting always works. */
  public void setCapacityBytes(long bytes) {
    capacityBytes = bytes;
  }

  /** As on a real disk that is short of inodes, each free one then counts for 1 MiB of room. */
  public void setFilesMax(int count) {
    filesMax = count;
  }

  /** From now on {@link #usableBytes} includes so many that no write gets. */
  public void overstateRoomBy(long bytes) {
    overstatedBytes = bytes;
  }

  /** As if the pool for ordinary reads had this much work ahead of each. */
  public void setReadQueueMillis(long millis) {
    readQueueNanos = millis * World.MILLI;
  }

  /** Each read, of any pool, takes about this much longer both to start and to be answered. */
  public void setReadDelayMillis(long millis) {
    readDelayNanos = millis * World.MILLI;
  }

  /** As {@link #setReadQueueMillis}, for spills, compactions and deletions. */
  public void setMaintenanceQueueMillis(long millis) {
    maintenanceQueueNanos = millis * World.MILLI;
  }

  /** The mean time of a background task, 300 at first. */
  public void setLatencyMicros(long micros) {
    latencyNanos = micros * 1_000;
  }

  /** As on a file system that has no holes. */
  public void refusePunches() {
    punches = false;
  }

  /** As on a file system that has no hard links. */
  public void refuseLinks() {
    links = false;
  }

  /** The next sync of a file fails. Its writes stay readable, and a power cut tears them. */
  public void failNextSync() {
    failNextSync = true;
  }

  /** The next write in a folder finds no room, as even an overwrite may on some file systems. */
  public void refuseNextWriteIn(String folder) {
    refusedFolder = folder;
  }

  /** The next so many reads in a folder fail, though no byte is damaged. */
  public void failReads(String folder, int count) {
    failReadsAfter(folder, 0, count);
  }

  /** The same, once so many have succeeded. */
  public void failReadsAfter(String folder, int passing, int count) {
    unreadableFolder = folder;
    readsToPass = passing;
    readsToFail = count;
  }

  /** How many of those are still to come. */
  public int readsToFail() {
    return readsToFail;
  }

  /** Every read of this byte's sector fails, until it is written again. */
  public void breakSector(String name, int position) {
    Objects.requireNonNull(files.get(name), name).breakSector(position);
  }

  /** Calls off a failed sync or an armed crash that has not struck yet. */
  public void disarm() {
    failNextSync = false;
    index.disarm();
    disarmCrash();
  }

  public void flipBit(String name, int position) {
    Objects.requireNonNull(files.get(name), name).flipBit(position, world.random().nextInt(8));
  }

  /** Flips two bits of a byte, which a checksum finds and cannot mend. */
  public void garble(String name, int position) {
    int bit = world.random().nextInt(7);
    Inode file = Objects.requireNonNull(files.get(name), name);
    file.flipBit(position, bit);
    file.flipBit(position, bit + 1);
  }

  public Snapshot snapshot() {
    return new Snapshot(this);
  }

  /** Puts an older copy in place while the host is down. */
  public void rollBackTo(Snapshot snapshot) {
    wipe();
    copy(snapshot.files, files);
    syncedNames.putAll(files);
    index.restore(snapshot.tables);
  }

  /** The same for the index alone. */
  public void rollBackIndexTo(Snapshot snapshot) {
    index.clear();
    index.restore(snapshot.tables);
  }

  /** Does, while the host is down, what a server does between two lives when it meets damage. */
  public void setAside(DamagedIndexException damage, long quotaBytes) {
    disarmCrash();
    boolean failsSync = failNextSync;
    failNextSync = false;
    try {
      SetAside.begin(this, damage.diverged(), quotaBytes);
      SetAside.finish(this);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    failNextSync = failsSync;
  }

  /** Empties the data directory while the host is down. */
  public void wipe() {
    files.clear();
    syncedNames.clear();
    unsyncedNames.clear();
    index.clear();
    oldIndexes.clear();
  }

  @Override
  public DiskFile open(String name) throws DiskFullException {
    Inode file = files.get(name);
    if (file == null) {
      if (files.size() >= filesMax) {
        throw new DiskFullException("No inode left on device for " + name);
      }
      file = new Inode();
      change(new NameChange(folderOf(name), "", name, file));
    }
    return new Handle(name, file);
  }

  /** The cache is not modelled, and so seems to drop things at random. */
  @Override
  public boolean isCached(String name, long position, int length) {
    return world.chance(0.9);
  }

  @Override
  public List<String> list(String folder) {
    String prefix = folder.isEmpty() ? "" : folder + "/";
    return Stream.of(files, oldIndexes)
        .flatMap(names -> within(names, prefix).keySet().stream())
        .map(name -> name.substring(prefix.length()).split("/", 2)[0])
        .distinct()
        .sorted()
        .toList();
  }

  private static <T> Map<String, T> within(NavigableMap<String, T> names, String prefix) {
    return names.subMap(prefix, prefix + Character.MAX_VALUE);
  }

  @Override
  public void moveFolder(String from, String to) {
    beforeChange();
    if (from.equals("index")) {
      oldIndexes.put(to, index.moveOut());
    } else {
      changeFolder(from, to);
    }
  }

  @Override
  public void deleteFolder(String folder) {
    if (!list(folder).isEmpty()) {
      beforeChange();
      changeFolder(folder, null);
    }
  }

  private void changeFolder(String from, @Nullable String to) {
    syncNames(name -> (name + "/").startsWith(from + "/"));
    move(files, from, to);
    move(syncedNames, from, to);
    move(oldIndexes, from, to);
  }

  private static <T> void move(NavigableMap<String, T> names, String from, @Nullable String to) {
    Map<String, T> moved = new TreeMap<>(within(names, from + "/"));
    names.keySet().removeAll(moved.keySet());
    if (to != null) {
      moved.forEach((name, value) -> names.put(to + name.substring(from.length()), value));
    }
  }

  @Override
  public Index openOldIndex(String folder) throws IOException {
    MemoryIndex old = oldIndexes.get(folder);
    if (old == null) {
      throw new DamagedIndexException(folder + " is missing");
    }
    beforeRead(folder);
    old.liesIn(folder);
    return old;
  }

  void beforeRead(String folder) throws ReadFailedException {
    if (readsToFail > 0 && folder.equals(unreadableFolder) && --readsToPass < 0) {
      readsToFail--;
      throw new ReadFailedException();
    }
  }

  @Override
  public void delete(String name) {
    change(new NameChange(folderOf(name), name, "", null));
  }

  @Override
  public void rename(String from, String to) throws IOException {
    Inode file = files.get(from);
    if (file == null) {
      throw new NoSuchFileException(from);
    }
    if (!folderOf(from).equals(folderOf(to))) {
      // A journal never keeps a move and loses what came before it.
      syncFolder(folderOf(from));
      world.count("file moved to " + folderOf(to));
    }
    change(new NameChange(folderOf(to), from, to, file));
  }

  @Override
  public boolean link(String existing, String name) throws IOException {
    Inode file = files.get(existing);
    if (file == null) {
      throw new NoSuchFileException(existing);
    }
    if (links && !files.containsKey(name)) {
      world.count("file linked");
      change(new NameChange(folderOf(name), "", name, file));
    }
    return file.equals(files.get(name));
  }

  @Override
  public boolean isLinked(String name) {
    return Collections.frequency(files.values(), files.get(name)) > 1;
  }

  @Override
  public void syncFolder(String folder) {
    beforeChange();
    syncNames(folder::equals);
  }

  private void syncNames(Predicate<String> folders) {
    for (NameChange change : unsyncedNames) {
      if (folders.test(change.folder)) {
        change.applyTo(syncedNames);
      }
    }
    unsyncedNames.removeIf(change -> folders.test(change.folder));
  }

  @Override
  public void syncAll() {
    beforeChange();
    files.values().forEach(Inode::sync);
    syncNames(_ -> true);
    index.sync();
  }

  @Override
  public long usableBytes() {
    return Math.clamp(capacityBytes - usedBytes(), 0, Math.max(0L, filesMax - files.size()) << 20)
        + overstatedBytes;
  }

  long latencyNanos() {
    return latencyNanos;
  }

  void armCrash(int nth, boolean powerLoss) {
    changesUntilCrash = nth;
    armed = new Crash(powerLoss);
  }

  void disarmCrash() {
    armed = null;
  }

  /** Once it has thrown it keeps throwing, so that no {@code finally} block outlives the crash. */
  void beforeChange() {
    if (armed != null && --changesUntilCrash <= 0) {
      throw armed;
    }
  }

  void reserve(long bytes, String name) throws DiskFullException {
    if (bytes <= 0) {
      return;
    }
    long wantedBytes = usedBytes() + bytes;
    if (wantedBytes > capacityBytes) {
      world.count("write refused by a full disk");
      throw new DiskFullException("No space left on device for " + name);
    }
    peakBytes = Math.max(peakBytes, wantedBytes);
  }

  /** Each folder keeps its unsynced name changes up to some point. */
  void losePower() {
    Set<String> cutFolders = new HashSet<>();
    for (NameChange change : unsyncedNames) {
      if (cutFolders.contains(change.folder) || world.chance(0.4)) {
        cutFolders.add(change.folder);
        world.count("unsynced name change lost");
      } else {
        change.applyTo(syncedNames);
      }
    }
    unsyncedNames.clear();
    files.clear();
    files.putAll(syncedNames);
    files.values().forEach(file -> file.losePower(world));
    if (index.hasUnsyncedWrite() && world.chance(0.7)) {
      world.count("unsynced index write lost");
      index.loseUnsynced();
    }
    index.sync();
  }

  static boolean isInjected(@Nullable Throwable failure) {
    return failure != null
        && (failure instanceof SyncFailedException
            || failure instanceof ReadFailedException
            || failure instanceof DamagedIndexException
            || isInjected(failure.getCause()));
  }

  /** Names that share a file still do. */
  private static void copy(Map<String, Inode> from, Map<String, Inode> to) {
    Map<Inode, Inode> copies = new HashMap<>();
    from.forEach((name, file) -> to.put(name, copies.computeIfAbsent(file, Inode::copy)));
  }

  private void change(NameChange change) {
    beforeChange();
    change.applyTo(files);
    unsyncedNames.add(change);
  }

  private static String folderOf(String name) {
    return name.substring(0, Math.max(0, name.lastIndexOf('/')));
  }

  private final class Handle implements DiskFile {
    private final String name;
    private final Inode file;
    private boolean closed;

    Handle(String name, Inode file) {
      this.name = name;
      this.file = file;
    }

    @Override
    public void write(long position, ByteBuffer bytes) throws IOException {
      checkOpen();
      beforeChange();
      if (folderOf(name).equals(refusedFolder)) {
        refusedFolder = null;
        throw new DiskFullException("No space left on device for " + name);
      }
      reserve(position + bytes.remaining() - file.size(), name);
      if (position == 0
          && bytes.remaining() >= Long.BYTES
          && bytes.getLong(bytes.position()) == 0) {
        checkNotLinked();
      }
      writtenBytes += bytes.remaining();
      file.write(Math.toIntExact(position), bytes);
    }

    @Override
    public void read(long position, ByteBuffer into) throws IOException {
      checkOpen();
      beforeRead(folderOf(name));
      if (file.hasBadSector(position, into.remaining())) {
        throw new ReadFailedException();
      }
      file.read(position, into);
    }

    @Override
    public void truncate(long size) throws IOException {
      checkOpen();
      beforeChange();
      checkNotLinked();
      file.truncate(Math.toIntExact(size));
    }

    @Override
    public boolean punch(long from, long to) throws IOException {
      checkOpen();
      beforeChange();
      if (punches) {
        world.count("hole punched");
        file.punch(Math.toIntExact(from), Math.toIntExact(to));
      }
      return punches;
    }

    @Override
    public long usedBytes() throws IOException {
      checkOpen();
      return file.usedBytes();
    }

    @Override
    public void sync() throws IOException {
      checkOpen();
      beforeChange();
      if (failNextSync) {
        failNextSync = false;
        file.failSync(world);
        throw new SyncFailedException(name);
      }
      logSyncs += name.startsWith("wal/") ? 1 : 0;
      file.sync();
    }

    @Override
    public long size() throws IOException {
      checkOpen();
      return file.size();
    }

    @Override
    public void close() {
      closed = true;
    }

    /** Peers would mend the damage that this does under the other name, and so hide it. */
    private void checkNotLinked() {
      if (Collections.frequency(files.values(), file) > 1) {
        List<String> names =
            files.keySet().stream().filter(each -> file.equals(files.get(each))).toList();
        throw new IllegalStateException(name + " is cleared or cut while it is all of " + names);
      }
    }

    private void checkOpen() throws ClosedChannelException {
      if (closed) {
        throw new ClosedChannelException();
      }
    }
  }
}
