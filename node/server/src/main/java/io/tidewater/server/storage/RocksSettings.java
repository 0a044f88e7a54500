package io.tidewater.server.storage;

import java.util.ArrayList;
import java.util.List;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ChecksumType;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.Options;
import org.rocksdb.TablePropertiesCollectorFactory;
import org.rocksdb.WriteBufferManager;

/** RocksDB's options for one index, and the native objects behind them. */
final class RocksSettings implements AutoCloseable {
  private record Levels(long baseBytes, long tableBytes, long compactionBytes) {}

  private final List<AbstractNativeReference> owned = new ArrayList<>();
  private final long writeBufferBytes;
  private final Cache cache;

  /** Filters, block indexes and write buffers all count against {@code memoryBytes}. */
  RocksSettings(long memoryBytes, long writeBufferBytes) {
    this.writeBufferBytes = writeBufferBytes;
    cache = own(new LRUCache(memoryBytes, 4, false, 0.9));
  }

  DBOptions database() {
    return own(new DBOptions())
        .setCreateIfMissing(true)
        .setWriteBufferManager(own(new WriteBufferManager(4 * writeBufferBytes, cache)))
        .setMaxTotalWalSize(2 * writeBufferBytes)
        .setAllowFAllocate(false)
        .setAvoidFlushDuringRecovery(true)
        .setManifestPreallocationSize(0)
        .setMaxManifestFileSize(writeBufferBytes)
        .setMaxBackgroundJobs(Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 2, 4))
        .setMaxFileOpeningThreads(2)
        // A large file flushed in one go would hold up the write-ahead log's next sync.
        .setBytesPerSync(1 << 20)
        .setAvoidUnnecessaryBlockingIO(true)
        .setStatsDumpPeriodSec(0)
        .setStatsPersistPeriodSec(0)
        .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
        .setMaxLogFileSize(256 << 10)
        .setKeepLogFileNum(2);
  }

  ColumnFamilyOptions rows(boolean compacting) {
    Levels levels = levels(compacting);
    // Only the combined options class can take a collector.
    Options withCollector = own(new Options());
    withCollector.setTablePropertiesCollectorFactory(
        List.of(
            own(TablePropertiesCollectorFactory.NewCompactOnDeletionCollectorFactory(0, 0, 0.4))));
    return own(new ColumnFamilyOptions(withCollector))
        .setWriteBufferSize(writeBufferBytes)
        .setMaxWriteBufferNumber(3)
        .setArenaBlockSize(256 << 10)
        // Rows are packed already, and most reads want one small row of a block.
        .setCompressionType(CompressionType.NO_COMPRESSION)
        .setTableFormatConfig(table())
        .setLevelCompactionDynamicLevelBytes(true)
        .setDisableAutoCompactions(!compacting)
        .setMaxBytesForLevelBase(levels.baseBytes())
        .setTargetFileSizeBase(levels.tableBytes())
        .setMaxCompactionBytes(levels.compactionBytes())
        // RocksDB would hold writes for good behind a compaction that has no room.
        .setLevel0SlowdownWritesTrigger(Integer.MAX_VALUE)
        .setLevel0StopWritesTrigger(Integer.MAX_VALUE)
        .setSoftPendingCompactionBytesLimit(0)
        .setHardPendingCompactionBytesLimit(0)
        .setMemtableMaxRangeDeletions(1_000);
  }

  /** What {@link #rows} sets, for a store that is open. */
  MutableColumnFamilyOptions changeTo(boolean compacting) {
    Levels levels = levels(compacting);
    return MutableColumnFamilyOptions.builder()
        .setDisableAutoCompactions(!compacting)
        .setMaxBytesForLevelBase(levels.baseBytes())
        .setTargetFileSizeBase(levels.tableBytes())
        .setMaxCompactionBytes(levels.compactionBytes())
        .build();
  }

  /**
   * Where room is too short for compaction in the background, one that is asked for goes in small
   * steps. Fresh tables first go to an empty level, and are cut to fit the tables below.
   */
  private Levels levels(boolean compacting) {
    return compacting
        ? new Levels(8 * writeBufferBytes, 2 * writeBufferBytes, 50 * writeBufferBytes)
        : new Levels(1, writeBufferBytes / 2, writeBufferBytes / 2);
  }

  private BlockBasedTableConfig table() {
    return new BlockBasedTableConfig()
        .setBlockCache(cache)
        // Unlike the default, it can tell which bit has flipped.
        .setChecksumType(ChecksumType.kCRC32c)
        // Most jobs that are looked up have no status row.
        .setFilterPolicy(own(new BloomFilter(10)))
        .setPartitionFilters(true)
        .setIndexType(IndexType.kTwoLevelIndexSearch)
        .setCacheIndexAndFilterBlocks(true)
        .setCacheIndexAndFilterBlocksWithHighPriority(true)
        .setPinTopLevelIndexAndFilter(true)
        .setPinL0FilterAndIndexBlocksInCache(true);
  }

  <T extends AbstractNativeReference> T own(T object) {
    owned.add(object);
    return object;
  }

  @Override
  public void close() {
    owned.reversed().forEach(AbstractNativeReference::close);
  }
}
