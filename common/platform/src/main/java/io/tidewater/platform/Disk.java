package io.tidewater.platform;

import java.io.IOException;
import java.util.List;

/**
 * A node's data directory, with names such as {@code spill/12}. Thread-safe and blocking: call it
 * at start-up or from {@link Background} tasks. Any write may throw {@link DiskFullException}.
 */
public interface Disk {
  /** Opens a file for reading and writing, creating it and its folder if need be. */
  DiskFile open(String name) throws IOException;

  /**
   * For a file that is read often, here and there, and never renamed. It may stay open after it is
   * closed.
   */
  default ReadableFile openShared(String name) throws IOException {
    return open(name);
  }

  /** Whether these bytes could be read without the disk. It is only a hint. */
  boolean isCached(String name, long position, int length);

  /**
   * The names of a folder's files and folders, without the folder, sorted; empty if it does not
   * exist.
   */
  List<String> list(String folder) throws IOException;

  /** Does nothing if the file does not exist. */
  void delete(String name) throws IOException;

  /** For a file whose return after a power cut would mislead, or take room that is used by then. */
  default void deleteDurably(String name) throws IOException {
    delete(name);
    syncFolder(name.substring(0, Math.max(0, name.lastIndexOf('/'))));
  }

  /** Atomically, replacing any file of the new name. */
  void rename(String from, String to) throws IOException;

  /** Atomically and durably, to a name that is free. Does nothing if the folder does not exist. */
  void moveFolder(String from, String to) throws IOException;

  /** Atomically and durably, with all that is in it. Does nothing if it does not exist. */
  void deleteFolder(String folder) throws IOException;

  /** Opens, only to read it, an index that was moved. It is closed as its folder is deleted. */
  Index openOldIndex(String folder) throws IOException;

  /**
   * Gives a file a second name, unless it has that one already. False if the file system cannot, or
   * if the name is another file's.
   */
  boolean link(String existing, String name) throws IOException;

  /** Whether the file has another name, under which a change to it would also show. */
  boolean isLinked(String name) throws IOException;

  /** Makes the folder's creations, renames and deletions durable. */
  void syncFolder(String folder) throws IOException;

  /**
   * Makes every file and name durable, the index's too. After a crash the page cache shows what the
   * last process never synced, and a power cut would take that from under whatever was built on it.
   */
  void syncAll() throws IOException;

  /** The room that a folder takes, with all below it. A file with two names there counts once. */
  long usedBytes(String folder) throws IOException;

  /** At start-up, gives up what it can spare if so many more bytes would pass the node's quota. */
  default void makeRoom(long bytes) throws IOException {}

  /** What the node's files may take in all. */
  default long quotaBytes() {
    return Long.MAX_VALUE;
  }

  /** What the file system can still take. */
  long usableBytes() throws IOException;
}
