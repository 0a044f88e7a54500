package io.tidewater.platform;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A folder under {@code damaged/}. It keeps the files of replicas that the node gave up, until
 * their jobs are safe elsewhere. The write-ahead log is only copied there, since it also holds
 * terms, votes and the control group. Blocking.
 */
public record SetAside(Disk disk, String folder) {
  public static final String ALL = "damaged";

  /** Says how many records of finished jobs the index has, and so goes where that does. */
  public static final String COUNTS = "finished-counts";

  /** Its entries hold no job, and are never salvaged. */
  public static final int CONTROL_GROUP = 0;

  private static final Logger LOG = LoggerFactory.getLogger(SetAside.class);

  /** A crash leaves this one as garbage. */
  private static final String COPYING = "copying";

  /** Once this one exists, the next start finishes the work. */
  private static final String DISCARDING = "discarding";

  /** Beside the folders and not in them, so that no copy from another node brings its own along. */
  private static final String OWN = "own-damaged-";

  private static final String WAL = "wal";
  private static final String INDEX = "index";
  private static final String DIVERGED = "diverged-";
  private static final String CUT = "cut-";
  private static final String DONE = "done-";
  private static final String MOVING = "moving-";
  private static final String LOG_ONLY = "log-only";

  /** Enough of a segment for the random numbers in its first header. */
  private static final int START_BYTES = 64;

  public static List<SetAside> on(Disk disk) throws IOException {
    return disk.list(ALL).stream().map(name -> new SetAside(disk, ALL + "/" + name)).toList();
  }

  /** Whether the node's log was moved, for want of room to copy it, and it has no new one yet. */
  public static boolean tookLog(Disk disk) throws IOException {
    return disk.list(WAL).isEmpty();
  }

  /**
   * Keeps a damaged log as it is, before recovery cuts these groups' entries short.
   *
   * @param sealed files that the log can do without writing again, which get a second name instead
   * @param reserveBytes what the log may then need for new files
   * @throws DamagedIndexException if there was no room. It has moved the log, and the rest must
   *     follow
   */
  public static void copyOfLog(Disk disk, Set<Integer> cut, Set<String> sealed, long reserveBytes)
      throws IOException {
    for (SetAside earlier : on(disk)) {
      if (earlier.hasLiveLog()) {
        return;
      }
    }
    try {
      disk.makeRoom(disk.usedBytes(WAL) + reserveBytes + DiskFile.BLOCK_BYTES);
      copyLog(disk, disk.quotaBytes() - reserveBytes, sealed);
      for (int group : cut) {
        touch(disk, COPYING + "/" + CUT + group);
      }
      touch(disk, COPYING + "/" + LOG_ONLY);
      admit(disk, COPYING);
    } catch (DiskFullException _) {
      moveLog(disk);
      throw new DamagedIndexException(
          "the write-ahead log is damaged, and there is no room to copy it");
    }
  }

  /** Whether the node has written nothing to its log since this copy was made. */
  private boolean hasLiveLog() throws IOException {
    List<String> copied = disk.list(folder + "/" + WAL);
    List<String> names = new ArrayList<>(List.of(WAL + WriteMark.SUFFIX));
    disk.list(WAL).stream().filter(copied::contains).forEach(file -> names.add(WAL + "/" + file));
    for (String name : copied.isEmpty() ? List.<String>of() : names) {
      ByteBuffer live = startOf(name);
      // Recovery clears a torn segment, and deletes or makes spares.
      boolean cleared = name.startsWith(WAL + "/") && live.equals(ByteBuffer.allocate(START_BYTES));
      if (!cleared && !live.equals(startOf(folder + "/" + name))) {
        return false;
      }
    }
    return !copied.isEmpty();
  }

  private ByteBuffer startOf(String name) throws IOException {
    return read(name, 0, START_BYTES).clear();
  }

  /** Part of a file that will be deleted or overwritten. A bad sector reads as zeros. */
  public ByteBuffer read(String name, long position, int length) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(length);
    try (DiskFile file = disk.open(name)) {
      Sectors.readForGood(disk, name, file, position, bytes);
    }
    return bytes.flip();
  }

  /**
   * The groups whose entries the node is about to cut short, if this is the copy that was made for
   * that. Until the node writes to its log, {@link #begin} can still take them from it whole.
   */
  public Set<Integer> aboutToBeCut() throws IOException {
    return isLogOnly() && hasLiveLog() ? marked(CUT) : Set.of();
  }

  /**
   * Leaves the node no index and no spill files. {@link #finish} follows, once it has a new index.
   *
   * @param diverged shards whose part of the log must go too
   */
  public static void begin(Disk disk, Set<Integer> diverged, long quotaBytes) throws IOException {
    if (resume(disk)) {
      return;
    }
    for (SetAside copy : on(disk)) {
      if (!diverged.isEmpty() && copy.aboutToBeCut().containsAll(diverged)) {
        disk.moveFolder(copy.folder, DISCARDING);
        resume(disk);
        return;
      }
    }
    try {
      copyLog(disk, quotaBytes, Set.of());
      for (int shard : diverged) {
        touch(disk, COPYING + "/" + DIVERGED + shard);
      }
      disk.moveFolder(COPYING, DISCARDING);
    } catch (DiskFullException e) {
      moveLog(disk);
    }
    resume(disk);
  }

  private static void moveLog(Disk disk) throws IOException {
    disk.deleteFolder(COPYING);
    LOG.warn(
        "The disk has no room for a copy of the write-ahead log, so the node starts a new one");
    disk.moveFolder(WAL, DISCARDING + "/" + WAL);
  }

  /** Goes on from wherever a crash stopped {@link #begin}. Returns whether it had begun. */
  public static boolean resume(Disk disk) throws IOException {
    disk.deleteFolder(COPYING);
    if (!disk.list("").contains(DISCARDING)) {
      return false;
    }
    SetAside discarding = new SetAside(disk, DISCARDING);
    if (discarding.isLogOnly()) {
      for (int group : discarding.marked(CUT)) {
        if (group != CONTROL_GROUP) {
          touch(disk, DISCARDING + "/" + DIVERGED + group);
        }
      }
      disk.deleteDurably(DISCARDING + "/" + LOG_ONLY);
    }
    for (String name : List.of(WAL, INDEX, "spill", COUNTS)) {
      if (!disk.list(DISCARDING).contains(name)) {
        disk.moveFolder(name, DISCARDING + "/" + name);
      }
    }
    String mark = WAL + WriteMark.SUFFIX;
    if (disk.list(WAL).isEmpty() && disk.list("").contains(mark)) {
      // Without it, damage at the end of the moved log would pass for a torn write.
      disk.rename(mark, DISCARDING + "/" + mark);
      disk.syncFolder(DISCARDING);
      disk.syncFolder("");
    }
    for (SetAside earlier : on(disk)) {
      for (int shard : earlier.moving()) {
        disk.deleteDurably(earlier.folder + "/" + MOVING + shard);
      }
    }
    return true;
  }

  public static void finish(Disk disk) throws IOException {
    if (disk.list("").contains(DISCARDING)) {
      admit(disk, DISCARDING);
    }
  }

  private static void admit(Disk disk, String filled) throws IOException {
    List<String> taken = disk.list(ALL);
    int number = 1;
    while (taken.contains(String.valueOf(number))) {
      number++;
    }
    var aside = new SetAside(disk, ALL + "/" + number);
    aside.noteOwn();
    disk.moveFolder(filled, aside.folder);
  }

  /** Whether this node made the folder, or has seen that it is of its cluster. */
  public boolean isOwn() throws IOException {
    return disk.list("").contains(ownMark());
  }

  /** Whether an operator put it here. The node's own folders never have a {@code control/}. */
  public boolean isAdded() throws IOException {
    return !disk.list(folder + "/control").isEmpty();
  }

  public void noteOwn() throws IOException {
    disk.open(ownMark()).close();
    disk.syncFolder("");
  }

  /** A mark that a crash has left would vouch for the next folder with that name. */
  public static void forgetDeleted(Disk disk) throws IOException {
    List<String> needed = on(disk).stream().map(SetAside::ownMark).toList();
    for (String name : disk.list("")) {
      if (name.startsWith(OWN) && !needed.contains(name)) {
        disk.deleteDurably(name);
      }
    }
  }

  private String ownMark() {
    return OWN + folder.substring(ALL.length() + 1);
  }

  private static void copyLog(Disk disk, long quotaBytes, Set<String> sealed) throws IOException {
    disk.deleteFolder(COPYING);
    ByteBuffer buffer = ByteBuffer.allocate(1 << 18);
    long roomBytes = quotaBytes - disk.usedBytes("");
    roomBytes -= copy(disk, WAL + WriteMark.SUFFIX, buffer, roomBytes);
    for (String file : disk.list(WAL)) {
      String name = WAL + "/" + file;
      // A file with two names is never written again, so a third name is as good as a copy.
      boolean stays = sealed.contains(name) || disk.isLinked(name);
      if (!stays || !disk.link(name, COPYING + "/" + name)) {
        roomBytes -= copy(disk, name, buffer, roomBytes);
      }
    }
    disk.syncFolder(COPYING + "/" + WAL);
    disk.syncFolder(COPYING);
  }

  /** Returns the file's size. */
  private static long copy(Disk disk, String name, ByteBuffer buffer, long roomBytes)
      throws IOException {
    try (DiskFile from = disk.open(name);
        DiskFile to = disk.open(COPYING + "/" + name)) {
      if (from.size() > roomBytes) {
        throw new DiskFullException("the quota has no room for a copy of " + name);
      }
      for (long at = 0; at < from.size(); at += buffer.capacity()) {
        buffer.clear().limit((int) Math.min(buffer.capacity(), from.size() - at));
        Sectors.readForGood(disk, name, from, at, buffer);
        to.write(at, buffer.flip());
      }
      to.sync();
      return from.size();
    }
  }

  private static void touch(Disk disk, String name) throws IOException {
    disk.open(name).close();
    disk.syncFolder(name.substring(0, name.lastIndexOf('/')));
  }

  /** The node kept its index and spill files, as the damage was in the log. */
  public boolean isLogOnly() throws IOException {
    return disk.list(folder).contains(LOG_ONLY);
  }

  /** What can still be read of it. It stays open until {@link #delete}. */
  public Index openIndex() throws IOException {
    return disk.openOldIndex(folder + "/" + INDEX);
  }

  /** The shards whose replicas have yet to give up their part of the node's own log. */
  public Set<Integer> diverged() throws IOException {
    return marked(DIVERGED);
  }

  public void noteEmptied(int shard) throws IOException {
    disk.deleteDurably(folder + "/" + DIVERGED + shard);
  }

  /** The shards with jobs that have left this folder for the node's present replica. */
  public Set<Integer> moving() throws IOException {
    return marked(MOVING);
  }

  public void noteMoving(int shard) throws IOException {
    touch(disk, folder + "/" + MOVING + shard);
  }

  /** The shards whose jobs are safe elsewhere. */
  public Set<Integer> done() throws IOException {
    return marked(DONE);
  }

  public void noteDone(int shard) throws IOException {
    touch(disk, folder + "/" + DONE + shard);
  }

  public void delete() throws IOException {
    disk.deleteFolder(folder);
    disk.deleteDurably(ownMark());
  }

  private Set<Integer> marked(String prefix) throws IOException {
    Set<Integer> shards = new TreeSet<>();
    for (String name : disk.list(folder)) {
      if (name.matches(prefix + "[0-9]{1,9}")) {
        shards.add(Integer.parseInt(name.substring(prefix.length())));
      }
    }
    return shards;
  }
}
