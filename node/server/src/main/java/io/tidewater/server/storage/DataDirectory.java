package io.tidewater.server.storage;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import io.tidewater.log.ballast.Ballast;
import io.tidewater.platform.DamagedIndexException;
import io.tidewater.platform.Disk;
import io.tidewater.platform.DiskFile;
import io.tidewater.platform.DiskFullException;
import io.tidewater.platform.Index;
import io.tidewater.platform.ReadableFile;
import io.tidewater.platform.SetAside;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileStore;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** A node's data directory, locked against every other node for as long as it is open. */
public final class DataDirectory implements Disk, Closeable {
  /** As large as a segment of the log, which must never be left half deleted. */
  private static final long FREED_AT_ONCE_BYTES_MAX = 16 << 20;

  private static final String LOCK = "tidewater.lock";
  private static final String LOST_AND_FOUND = "lost+found";
  private static final String INDEX = "index";

  /** A folder gets this name first, so that a crash never leaves it half deleted under its own. */
  private static final String DELETING = "deleting";

  /** Closing any descriptor of a file drops the process's lock on it, so never open it twice. */
  private static final Set<Path> OPEN_HERE = ConcurrentHashMap.newKeySet();

  private final Path root;
  private final FileChannel lock;
  private final FileStore store;
  private final FreeSpace space;
  private final Set<ChannelFile> files = ConcurrentHashMap.newKeySet();

  private final Map<String, OldRocksIndex> oldIndexes = new ConcurrentHashMap<>();
  private final OpenFiles shared = new OpenFiles(this::openScattered);

  private DataDirectory(Path root, FileChannel lock) throws IOException {
    this.root = root;
    this.lock = lock;
    this.store = Files.getFileStore(root);
    this.space = new FreeSpace(root);
  }

  /** Creates the directory if need be. Refuses one that is in use or holds someone else's files. */
  public static DataDirectory lock(Path path) throws IOException {
    if (Files.exists(path) && !Files.isDirectory(path)) {
      throw new IOException("data directory " + path + " is a file");
    }
    Folders.create(path.toAbsolutePath());
    Path root = path.toRealPath();
    List<String> names = namesIn(root);
    boolean ours = names.contains(LOCK) || Files.exists(root.resolve("control/identity"));
    if (!ours && !Set.of(LOST_AND_FOUND).containsAll(names)) {
      throw new IOException(
          "data directory "
              + root
              + " holds files that are not Tidewater's, such as "
              + names.getFirst()
              + "; choose an empty one");
    }
    if (!OPEN_HERE.add(root)) {
      throw locked(root);
    }
    try {
      FileChannel lock =
          FileChannel.open(root.resolve(LOCK), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
      if (lock.tryLock() == null) {
        lock.close();
        throw locked(root);
      }
      DataDirectory directory = new DataDirectory(root, lock);
      for (Path each : directory.everything()) {
        Folders.makePrivate(each);
      }
      Folders.delete(root.resolve(DELETING));
      Folders.delete(root.resolve(NativeLibraries.FOLDER));
      NativeLibraries.load(root, bytes -> Ballast.free(directory, bytes));
      return directory;
    } catch (IOException e) {
      OPEN_HERE.remove(root);
      throw e;
    }
  }

  /** RocksDB takes its files' modes from the process. Only a process of the node's own calls it. */
  public static void keepNewFilesPrivate() {
    Libc.umask(0077);
  }

  private static IOException locked(Path root) {
    return new IOException("data directory " + root + " is locked by another running node");
  }

  /** Opens the index. One that is missing beside the files it describes counts as damaged. */
  public RocksIndex openIndex(long memoryBytes, long quotaBytes) throws IOException {
    boolean startsAnew = SetAside.resume(this);
    if (!startsAnew
        && !RocksIndex.existsIn(root.resolve(INDEX))
        && !(list("wal").isEmpty() && list("spill").isEmpty())) {
      throw new DamagedIndexException("the index is missing from " + root);
    }
    if (startsAnew) {
      // The old one has been moved, so this can only be an earlier try at the new one.
      deleteFolder(INDEX);
      new IndexRoom(this).use();
    }
    Folders.create(root.resolve(INDEX));
    RocksIndex index = new RocksIndex(root.resolve(INDEX), memoryBytes, quotaBytes);
    try {
      SetAside.finish(this);
    } catch (IOException e) {
      index.close();
      throw e;
    }
    return index;
  }

  /**
   * Returns whether the index is worth another try: a read failed, or one bit is now right. The
   * index must be closed.
   */
  public boolean mendIndex(DamagedIndexException damage) throws IOException {
    return Unreadable.isCauseOf(damage)
        || RocksMender.mendTable(root.resolve(INDEX), String.valueOf(damage.getMessage()));
  }

  @Override
  public void moveFolder(String from, String to) throws IOException {
    if (Files.exists(root.resolve(from))) {
      rename(from, to);
      Folders.syncNameOf(root.resolve(to));
      Folders.syncNameOf(root.resolve(from));
    }
  }

  @Override
  public synchronized void deleteFolder(String folder) throws IOException {
    closeOldIndexes(folder + "/");
    moveFolder(folder, DELETING);
    Folders.delete(root.resolve(DELETING));
    if (folder.startsWith(SetAside.ALL) && list(SetAside.ALL).isEmpty()) {
      Files.deleteIfExists(root.resolve(SetAside.ALL));
    }
  }

  @Override
  public Index openOldIndex(String folder) throws IOException {
    OldRocksIndex index =
        new OldRocksIndex(root.resolve(folder), new PatientReads(this, folder, Thread::sleep));
    oldIndexes.put(folder, index);
    return index;
  }

  private void closeOldIndexes(String prefix) {
    oldIndexes.forEach((folder, index) -> {
      if (folder.startsWith(prefix) && oldIndexes.remove(folder, index)) {
        index.close();
      }
    });
  }

  @Override
  public DiskFile open(String name) throws IOException {
    Path path = root.resolve(name);
    try {
      Folders.create(Objects.requireNonNull(path.getParent()));
      return track(new ChannelFile(path));
    } catch (IOException e) {
      throw FullDisk.explain(path, e);
    }
  }

  @Override
  public ReadableFile openShared(String name) throws IOException {
    return shared.open(name);
  }

  private ReadableFile openScattered(String name) throws IOException {
    Path path = root.resolve(name);
    return Files.exists(path) ? ScatteredFile.open(path) : open(name);
  }

  @Override
  public boolean isCached(String name, long position, int length) {
    try (FileChannel file = FileChannel.open(root.resolve(name));
        Arena arena = Arena.ofConfined()) {
      return file.map(FileChannel.MapMode.READ_ONLY, position, length, arena).isLoaded();
    } catch (IOException _) {
      return false;
    }
  }

  @Override
  public List<String> list(String folder) throws IOException {
    Path path = root.resolve(folder);
    return Files.isDirectory(path) ? namesIn(path) : List.of();
  }

  private static List<String> namesIn(Path folder) throws IOException {
    try (Stream<Path> paths = Files.list(folder)) {
      return paths.map(file -> file.getFileName().toString()).sorted().toList();
    }
  }

  @Override
  public void delete(String name) throws IOException {
    shared.forget(name);
    Path path = root.resolve(name);
    if (path.toFile().length() > FREED_AT_ONCE_BYTES_MAX && !isLinked(name)) {
      try (DiskFile file = new ChannelFile(path)) {
        file.truncate(0);
      }
    }
    Files.deleteIfExists(path);
  }

  @Override
  public void rename(String from, String to) throws IOException {
    shared.forget(from);
    Path target = root.resolve(to);
    try {
      Folders.create(Objects.requireNonNull(target.getParent()));
      Files.move(root.resolve(from), target, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      throw FullDisk.explain(target, e);
    }
  }

  @Override
  public boolean link(String existing, String name) throws IOException {
    if (!countsLinks()) {
      return false;
    }
    Path target = root.resolve(name);
    try {
      Folders.create(Objects.requireNonNull(target.getParent()));
      Files.createLink(target, root.resolve(existing));
      return isLinked(existing);
    } catch (FileAlreadyExistsException _) {
      return Files.isSameFile(target, root.resolve(existing));
    } catch (IOException e) {
      if (FullDisk.explain(target, e) instanceof DiskFullException full) {
        throw full;
      }
      return false;
    }
  }

  @Override
  public boolean isLinked(String name) throws IOException {
    return countsLinks() && (int) Files.getAttribute(root.resolve(name), "unix:nlink") > 1;
  }

  private boolean countsLinks() {
    return root.getFileSystem().supportedFileAttributeViews().contains("unix");
  }

  @Override
  public void syncFolder(String folder) throws IOException {
    if (Files.isDirectory(root.resolve(folder))) {
      Folders.sync(root.resolve(folder));
    }
  }

  @Override
  public void syncAll() throws IOException {
    Folders.syncNameOf(root);
    try {
      // Side by side, the syncs of thousands of clean files share the device's flushes.
      everything().parallelStream()
          .filter(path -> !path.endsWith(LOCK))
          .forEach(path -> {
            try {
              Folders.sync(path);
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          });
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  @Override
  public long usedBytes(String folder) throws IOException {
    Map<Object, Long> bytesByFile = new HashMap<>();
    Files.walkFileTree(
        root.resolve(folder),
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult visitFile(Path path, BasicFileAttributes file) {
            // Closing a descriptor of the lock would drop it.
            if (file.isRegularFile() && !path.endsWith(LOCK)) {
              bytesByFile.put(
                  Objects.requireNonNullElse(file.fileKey(), path),
                  // Room that is only reserved passes for a hole.
                  Ballast.isPiece(root.relativize(path).toString())
                      ? file.size()
                      : ChannelFile.usedBytes(path, file.size()));
            }
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path path, IOException e) throws IOException {
            if (e instanceof NoSuchFileException || path.endsWith(LOST_AND_FOUND)) {
              return FileVisitResult.CONTINUE;
            }
            throw e;
          }
        });
    return bytesByFile.values().stream().mapToLong(bytes -> bytes).sum();
  }

  /** The directory and all in it. Links are not followed, as they may lead to others' files. */
  private List<Path> everything() throws IOException {
    List<Path> paths = new ArrayList<>(List.of(root));
    for (String name : namesIn(root)) {
      if (!name.equals(LOST_AND_FOUND)) {
        try (Stream<Path> tree = Files.walk(root.resolve(name))) {
          tree.filter(path ->
                  Files.isDirectory(path, NOFOLLOW_LINKS)
                      || Files.isRegularFile(path, NOFOLLOW_LINKS))
              .forEach(paths::add);
        }
      }
    }
    return paths;
  }

  @Override
  public long usableBytes() throws IOException {
    return space.usableBytes();
  }

  /** The size of the whole file system. */
  public long totalBytes() throws IOException {
    return store.getTotalSpace();
  }

  private DiskFile track(ChannelFile file) {
    files.add(file);
    file.whenClosed(() -> files.remove(file));
    return file;
  }

  /** Closes what the state machines left open, as they have no end of their own. */
  public void closeFiles() throws IOException {
    shared.forgetAll();
    closeOldIndexes("");
    for (ChannelFile file : files) {
      file.close();
    }
  }

  @Override
  public void close() throws IOException {
    lock.close();
    OPEN_HERE.remove(root);
  }
}
