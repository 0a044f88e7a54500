package io.tidewater.world;

import io.tidewater.platform.Component;
import io.tidewater.platform.Network;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.Clock;
import io.tidewater.protocol.message.Message;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A machine: its clock and disk, which last, and the program that it runs in each life. */
public final class Host<P extends Program> {
  /** What every wall clock shows at first. */
  public static final long EPOCH_MILLIS = 1_800_000_000_000L;

  private static final long BATCH_NANOS = 20_000;
  private static final long SILENCE_NANOS_MAX = 5_000 * World.MILLI;
  private static final long RESET_NANOS_MAX = 400 * World.MILLI;

  private final World world;
  private final int id;
  private final Program.Starter<P> starter;
  private final Drive drive;
  private @Nullable Life life;
  private Consumer<Throwable> onStop = _ -> {};
  private Predicate<RuntimeException> expectedStop = _ -> false;
  private List<Connection> orphaned = List.of();
  private long eventCostNanos;
  private double slowdown = 1;
  private long beatNanos;
  private long wallOffsetMillis;
  private long clocksStoppedAtNanos = Long.MAX_VALUE;
  private long clocksMissedNanos;
  private long bootedAtNanos;
  private long noticedDownAtNanos;

  Host(World world, int id, Program.Starter<P> starter) {
    this.world = world;
    this.id = id;
    this.starter = starter;
    this.drive = new Drive(world);
  }

  public int id() {
    return id;
  }

  public Drive drive() {
    return drive;
  }

  public boolean isUp() {
    return life != null;
  }

  public boolean isPaused() {
    return life != null && life.paused;
  }

  /** The program of the present life. Call into it freely: a flush follows by the next tick. */
  public P program() {
    return Objects.requireNonNull(life().program, "the program is still starting");
  }

  /** Starts a life. The host stays down if an injected disk fault strikes the start-up. */
  public void start() {
    if (life != null) {
      throw new IllegalStateException("host " + id + " is up already");
    }
    world.trace("n" + id + " starts");
    // A machine that is back resets what is still being sent to its last life.
    orphaned.forEach(old -> old.severAfter(world.random().nextLong(RESET_NANOS_MAX)));
    orphaned = List.of();
    Life next = new Life();
    life = next;
    next.guarded(next::boot);
  }

  /** Hands the program an event, with a flush after it. It is dropped if the host is down. */
  public void execute(Consumer<P> event) {
    if (life != null) {
      life.execute(() -> event.accept(program()));
    }
  }

  /** Kills the process, perhaps in the middle of its disk tasks. Unsynced writes survive. */
  public void crash() {
    end(false, true);
  }

  /** Also drops or tears unsynced writes. The host may be down already. */
  public void powerLoss() {
    end(true, true);
  }

  /** Ends this life, or the next, just before the disk's nth change from now. */
  public void crashAtDiskOperation(int nth, boolean powerLoss) {
    drive.armCrash(nth, powerLoss);
  }

  /** Says whom to tell when an injected disk fault or an armed crash stops the host. */
  public void onStop(Consumer<Throwable> listener) {
    onStop = listener;
  }

  /** Lets these exceptions, too, stop the host instead of ending the run. */
  public void mayStopOn(Predicate<RuntimeException> expected) {
    expectedStop = expected;
  }

  /** Freezes the program. Its events wait, and its clocks run on. */
  public void pause() {
    world.trace("n" + id + " pauses");
    life().paused = true;
  }

  /** Freezes the whole machine, as a hypervisor can. Both of its clocks miss the pause. */
  public void pauseWithClocks() {
    pause();
    clocksStoppedAtNanos = world.nowNanos();
  }

  public void resume() {
    restartClocks();
    Life resumed = life;
    if (resumed != null && resumed.paused) {
      world.trace("n" + id + " resumes");
      resumed.paused = false;
      while (!resumed.backlog.isEmpty()) {
        resumed.run(resumed.backlog.remove());
      }
    }
  }

  /** From now on each event takes the program this long, and the rest wait their turn. */
  public void setEventCostMicros(long micros) {
    eventCostNanos = micros * 1_000;
  }

  /** From now on all that has a cost takes so many times as long, as when neighbours steal CPU. */
  public void setSlowdown(double times) {
    slowdown = times;
  }

  /**
   * From its next start, clients are read only this often, as a busy node's are. Hosts whose wall
   * clocks agree are in step.
   */
  public void setBeatMicros(long micros) {
    beatNanos = micros * 1_000;
  }

  /** For the program to say that its work takes this much longer, while events have a cost. */
  public void spendMicros(long micros) {
    life().processor.spend((long) (micros * 1_000 * slowdown));
  }

  public void jumpWallClock(long millis) {
    world.trace("n" + id + " clock jumps " + millis + " ms");
    wallOffsetMillis += millis;
  }

  public long wallMillis() {
    return EPOCH_MILLIS + clockNanos() / World.MILLI + wallOffsetMillis;
  }

  private long clockNanos() {
    return Math.min(world.nowNanos(), clocksStoppedAtNanos) - clocksMissedNanos;
  }

  private void restartClocks() {
    clocksMissedNanos = world.nowNanos() - clockNanos();
    clocksStoppedAtNanos = Long.MAX_VALUE;
  }

  /** Opens a connection to this host from a test. If the host is down, the connection closes. */
  public Connection connect(Connection.Listener client) {
    return new Connection(world, 0, Runnable::run, client, this);
  }

  /** Opens a connection from this host's present life. The listener runs as its events do. */
  public Connection connectTo(Host<?> server, Connection.Listener client) {
    Connection connection = new Connection(world, id, life()::execute, client, server);
    adopt(connection);
    return connection;
  }

  /** Like {@link #connectTo}, for a client that waits to hear whether the server was reached. */
  public Connection dial(
      Host<?> server, Runnable opened, Consumer<Message> received, Consumer<String> closed) {
    Life dialler = life();
    if (server.isUp()) {
      world.afterMillis(0, () -> dialler.execute(opened));
    }
    return connectTo(
        server,
        new Connection.Listener() {
          @Override
          public void receive(Message message) {
            received.accept(message);
          }

          @Override
          public void closed() {
            closed.accept("the connection broke");
          }
        });
  }

  /** The open connections to and from this host. */
  public List<Connection> connections() {
    return life == null ? List.of() : life.connections.stream().filter(Connection::isOpen).toList();
  }

  /** Ties the connection to the present life, and returns how to hand that life an event. */
  Consumer<Runnable> adopt(Connection connection) {
    life().connections.removeIf(other -> !other.isOpen());
    life().connections.add(connection);
    return life()::executeForClient;
  }

  boolean isKnownDown() {
    return life == null && world.nowNanos() >= noticedDownAtNanos;
  }

  private Life life() {
    return Objects.requireNonNull(life, "the host is down");
  }

  private void end(boolean powerLoss, boolean interruptTasks) {
    restartClocks();
    Life ended = life;
    life = null;
    world.trace("n" + id + (powerLoss ? " loses power" : " crashes"));
    if (ended != null) {
      drive.disarmCrash();
      ended.pools.abandon(interruptTasks);
      // A killed process's sockets are reset at once; a dead machine's just fall silent.
      long silenceNanos = powerLoss ? world.random().nextLong(SILENCE_NANOS_MAX) : 0;
      orphaned = List.copyOf(ended.connections);
      noticedDownAtNanos = world.nowNanos() + silenceNanos + World.MILLI;
      ended.connections.forEach(connection -> connection.severAfter(silenceNanos));
    }
    if (powerLoss) {
      drive.losePower();
      bootedAtNanos = clockNanos();
    }
  }

  private final class Life implements Clock {
    private final long originNanos = world.random().nextLong(1L << 50) - world.nowNanos();
    private final ArrayDeque<Runnable> backlog = new ArrayDeque<>();
    private final ArrayDeque<Runnable> unread = new ArrayDeque<>();
    private final List<Connection> connections = new ArrayList<>();
    private final Beat beat = new Beat(world, beatNanos, this::endBatch);
    private final Processor processor =
        new Processor(world, () -> (long) (eventCostNanos * slowdown), this::run, this::endBatch);
    private final Pools pools =
        new Pools(world, drive, beat, processor, this::guarded, this::execute);
    private @Nullable P program;
    private boolean paused;
    private boolean flushDue;
    private long missedNanos;

    @Override
    public long wallMillis() {
      return Host.this.wallMillis();
    }

    @Override
    public long monotonicNanos() {
      return originNanos + clockNanos();
    }

    @Override
    public Uptime uptime() {
      return new Uptime(id + "@" + bootedAtNanos, (clockNanos() - bootedAtNanos) / World.MILLI);
    }

    void boot() {
      Network network = world.network().endOf(id);
      RandomGenerator random = world.random().split();
      try {
        drive.index().open();
        program =
            starter.start(
                new Platform(
                    world.network().nodeOn(id),
                    this,
                    random,
                    network,
                    pools,
                    drive,
                    drive.index()));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      world.afterNanos(world.random().nextLong(Component.TICK_MILLIS * World.MILLI), this::tick);
      awaitBeat();
    }

    void execute(Runnable event) {
      processor.submit(event, false);
    }

    void executeForClient(Runnable event) {
      if (beat.nanos() == 0) {
        processor.submit(event, true);
      } else {
        unread.add(event);
      }
    }

    private void awaitBeat() {
      if (beat.nanos() > 0 && life == this) {
        world.afterNanos(beat.nanosToNext(wallOffsetMillis), this::readClients);
      }
    }

    private void readClients() {
      while (!unread.isEmpty()) {
        processor.submit(unread.remove(), true);
      }
      processor.submit(beat::fall, true);
      awaitBeat();
    }

    void run(Runnable event) {
      if (paused) {
        backlog.add(event);
      } else if (life == this) {
        guarded(event);
        if (!flushDue && !processor.isInRound()) {
          flushDue = true;
          world.afterNanos(world.latencyNanos(BATCH_NANOS), this::endBatch);
        }
      }
    }

    private void endBatch() {
      flushDue = false;
      if (!paused) {
        flush();
      }
    }

    private void flush() {
      guarded(() -> program().flush());
      beat.flushed();
    }

    private void tick() {
      if (life == this) {
        world.afterMillis(Component.TICK_MILLIS, this::tick);
        if (paused) {
          missedNanos += Component.TICK_MILLIS * World.MILLI;
        } else {
          for (; missedNanos > 0; missedNanos -= Component.TICK_MILLIS * World.MILLI) {
            guarded(() -> program().lagged(missedNanos));
          }
          guarded(() -> program().lagged(processor.lagNanos()));
          guarded(() -> program().tick());
          flush();
        }
      }
    }

    /** An injected fault may stop the host. Any other exception is a bug, and ends the run. */
    void guarded(Runnable work) {
      if (life != this) {
        return;
      }
      world.enter(id);
      try {
        work.run();
      } catch (Drive.Crash crash) {
        world.count("crash inside a disk task");
        end(crash.powerLoss, true);
        onStop.accept(crash);
      } catch (RuntimeException e) {
        if (!Drive.isInjected(e) && !expectedStop.test(e)) {
          world.trace("n" + id + " throws " + e);
          throw e;
        }
        world.count("node stopped itself");
        end(false, false);
        onStop.accept(e);
      }
    }
  }
}
