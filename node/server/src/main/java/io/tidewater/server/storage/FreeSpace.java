package io.tidewater.server.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** How much this process can still write to a folder's file system. */
record FreeSpace(Path folder) {
  static final long EXT_TYPE = 0xEF53;

  /** What ext4 keeps even from root: 2% of its blocks, up to this many. */
  private static final long EXT_OWN_BLOCKS_MAX = 4_096;

  private static final long FEW_INODES = 1_024;

  /** An index that opens needs several new files at once. */
  private static final long SPARE_INODES = 4;

  /** The size of a file of the ballast, which thus gives back as much as it held. */
  private static final long BYTES_PER_INODE = 1 << 20;

  private static final boolean IS_ROOT = Libc.isRoot() && ownsEveryUser();

  long usableBytes() {
    Libc.FileSystem system = Libc.statfs(folder);
    return system == null ? folder.toFile().getUsableSpace() : usableBytes(system, IS_ROOT);
  }

  static long usableBytes(Libc.FileSystem system, boolean root) {
    long blocks = system.availableBlocks();
    if (root && system.type() == EXT_TYPE) {
      long ownBlocks = Math.min(system.blocks() / 50, EXT_OWN_BLOCKS_MAX);
      blocks = Math.max(blocks, system.freeBlocks() - ownBlocks);
    }
    long bytes = blocks * system.blockBytes();
    // A file system with no limit on its inodes says that it has none, or -1.
    boolean few =
        system.inodes() > 0 && system.freeInodes() >= 0 && system.freeInodes() < FEW_INODES;
    return few
        ? Math.clamp((system.freeInodes() - SPARE_INODES) * BYTES_PER_INODE, 0, bytes)
        : bytes;
  }

  /** The root of a user namespace gets none of the blocks that are kept for root. */
  private static boolean ownsEveryUser() {
    try {
      return Files.readString(Path.of("/proc/self/uid_map"))
          .matches("\\s*0\\s+0\\s+4294967295\\s*");
    } catch (IOException _) {
      return false;
    }
  }
}
