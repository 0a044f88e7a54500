package io.tidewater.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.tidewater.log.ballast.Ballast;
import io.tidewater.platform.Disk;
import io.tidewater.platform.DiskFile;
import io.tidewater.platform.DiskFullException;
import io.tidewater.platform.Index;
import io.tidewater.platform.Platform;
import io.tidewater.platform.SetAside;
import io.tidewater.world.Drive;
import io.tidewater.world.Host;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class BallastTest {
  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void aNewBallastSurvivesAPowerCut(long seed) {
    Host<LogNode> host = new LogCluster(seed, 4_000_000).host(1);
    long heldBytes = host.program().ballast.heldBytes();
    host.powerLoss();
    assertThat(host.drive().fileSizes()).containsEntry("ballast", (int) heldBytes);
  }

  @Test
  void itHoldsAFileForEachMebibyte() throws IOException {
    Host<LogNode> host = new LogCluster(1, 4_000_000).host(1);
    host.program().ballast.want(3 << 20);
    host.program().ballast.level();
    assertThat(host.drive().fileSizes().subMap("ballast", "ballasu").values())
        .containsExactly(1 << 20, 1 << 20, 1 << 20);
  }

  @Test
  void itGivesWayToTheCopyOfADamagedLogInAFullQuota() throws IOException {
    Host<LogNode> host = new LogCluster(1, 4_000_000).host(1);
    Disk disk = host.program().ballast.platform().disk();
    try (DiskFile file = disk.open("spill/x")) {
      file.write(0, ByteBuffer.allocate((int) (3_950_000 - disk.usedBytes(""))));
    }

    SetAside.copyOfLog(disk, Set.of(1), Set.of(), 0);

    assertThat(disk.list("damaged/1/wal")).isEqualTo(disk.list("wal"));
    assertThat(host.drive().peakBytes()).isLessThanOrEqualTo(4_000_000);
  }

  @Test
  void itPaysForTheFolderThatADamagedLogIsMovedTo() throws IOException {
    Host<LogNode> host = new LogCluster(1, 4_000_000).host(1);
    Drive drive = host.drive();
    Disk disk =
        ballastOver(host, needingABlockToMoveAFolder(drive), drive.index()).platform().disk();
    drive.open("copying/log-only").close();
    drive.setCapacityBytes(drive.usedBytes());

    disk.moveFolder("copying", "damaged/1");

    assertThat(disk.list("damaged/1")).containsExactly("log-only");
    assertThat(drive.usableBytes()).isZero();
  }

  @Test
  void aProgramThatTakesWhatTheIndexIsLentGetsOnlyOneLoan() throws IOException {
    Host<LogNode> host = new LogCluster(1, 4_000_000).host(1);
    Drive drive = host.drive();
    Ballast ballast = ballastOver(host, drive, robbedDuring("shed"::equals, drive));
    Index index = ballast.platform().index();
    long heldBytes = ballast.heldBytes();
    drive.index().keepOldRows(20_000);
    for (int bytes : new int[] {20_000, 0}) {
      index.write(List.of(new Index.Put(new byte[1], new byte[bytes])));
    }
    drive.setCapacityBytes(drive.usedBytes());

    for (int i = 0; i < 20; i++) {
      index.write(List.of());
    }

    assertThat(heldBytes - ballast.heldBytes()).isBetween(20_000L, 21_000L);
  }

  @Test
  void theIndexIsLentRoomAgainOnceThatProgramHasGone() throws IOException {
    LogCluster cluster = new LogCluster(1, 4_000_000);
    Host<LogNode> host = cluster.host(1);
    Drive drive = host.drive();
    AtomicBoolean hasGone = new AtomicBoolean();
    Index robbedOnce = robbedDuring(call -> call.equals("shed") && !hasGone.getAndSet(true), drive);
    Index index = ballastOver(host, drive, robbedOnce).platform().index();
    host.pause();
    drive.index().keepOldRows(20_000);
    for (int bytes : new int[] {20_000, 0}) {
      index.write(List.of(new Index.Put(new byte[1], new byte[bytes])));
    }
    drive.setCapacityBytes(drive.usedBytes());

    index.write(List.of());
    assertThat(drive.index().bytesToShed()).isPositive();
    cluster.world.runFor(10_000);
    index.write(List.of());

    assertThat(drive.index().bytesToShed()).isZero();
  }

  @Test
  @ExpectedToFail(value = "index-room-is-taken", withExceptions = AssertionError.class)
  void theIndexIsWrittenThoughAnotherProgramTakesAllThatLiesFreeMeanwhile() {
    Host<LogNode> host = new LogCluster(1, 4_000_000).host(1);
    Drive drive = host.drive();
    assertThatCode(() ->
            ballastOver(host, drive, robbedDuring("write"::equals, drive))
                .platform()
                .index()
                .write(List.of(new Index.Put(new byte[1], new byte[1]))))
        .doesNotThrowAnyException();
  }

  /** Another program takes all the free room as each such call begins. */
  private static Index robbedDuring(Predicate<String> calls, Drive drive) {
    return proxyOf(
        Index.class,
        (_, method, arguments) -> {
          if (calls.test(method.getName())) {
            drive.setCapacityBytes(drive.usedBytes());
          }
          try {
            return method.invoke(drive.index(), arguments);
          } catch (InvocationTargetException e) {
            throw Objects.requireNonNull(e.getCause());
          }
        });
  }

  private static Ballast ballastOver(Host<LogNode> host, Disk disk, Index index)
      throws IOException {
    Platform node = host.program().ballast.platform();
    return new Ballast(
        new Platform(
            node.self(),
            node.clock(),
            node.random(),
            node.network(),
            node.background(),
            disk,
            index),
        4_000_000);
  }

  private static <T> T proxyOf(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  /** As on ext4. A simulated folder takes no room. */
  private static Disk needingABlockToMoveAFolder(Drive drive) {
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (method.getName().equals("moveFolder") && drive.usableBytes() < DiskFile.BLOCK_BYTES) {
            throw new DiskFullException("no room for a folder");
          }
          return method.invoke(drive, arguments);
        };
    return proxyOf(Disk.class, handler);
  }

  @ParameterizedTest(name = "{0} bytes, with a hole of {1}")
  @CsvSource({"1000, 0", "20000, 0", "20000, 8192"})
  void aDeletedFileGivesBackAllThatItTook(int fileBytes, int holeBytes) throws IOException {
    LogCluster cluster = new LogCluster(1, 4_000_000);
    Host<LogNode> host = cluster.host(1);
    Drive drive = host.drive();
    Ballast ballast = host.program().ballast;
    Disk disk = ballast.platform().disk();
    long heldBytes = ballast.heldBytes();
    drive.setCapacityBytes(drive.usedBytes());
    try (DiskFile file = disk.open("spill/x")) {
      file.write(0, ByteBuffer.allocate(fileBytes));
      file.punch(0, holeBytes);
    }
    assertThat(ballast.heldBytes()).isEqualTo(heldBytes - fileBytes + holeBytes);
    disk.delete("spill/x");
    assertThat(ballast.heldBytes()).isEqualTo(heldBytes);
    assertThat(drive.usableBytes()).isZero();
  }
}
