package io.tidewater.transport;

import io.tidewater.transport.TransportException.Kind;

/**
 * Notices a silent peer without pings. A side that has read something, or has stopped reading,
 * sends a beat unless it has something else to say. So whoever sends hears back, even from behind a
 * full socket, and an idle connection has no traffic and no timer. {@link Frames#wantsBeat} has the
 * exceptions.
 *
 * <p>It counts ticks rather than elapsed time, so a pause of this process blames nobody else.
 */
final class Keepalive {
  private static final long TICK_MILLIS = 500;

  /** Ticks fall on a common grid, so that a thread's thousands of connections share wake-ups. */
  private static final long GRID_NANOS = 100_000_000;

  private static final int NOT_COUNTING = -1;

  /** A beat takes the other side up to this long. */
  private static final int OVERDUE_TICKS = 2;

  private final Connection connection;
  private final Home home;
  private final Settings settings;
  private Runnable whileUnanswered = () -> {};
  private boolean armed;
  private boolean owesBeat;
  private boolean wroteThisTick;
  private boolean paused;
  private int silentTicks = NOT_COUNTING;
  private int frameTicks = NOT_COUNTING;
  private int handshakeTicks;

  Keepalive(Connection connection, Home home, Settings settings) {
    this.connection = connection;
    this.home = home;
    this.settings = settings;
  }

  void whileUnanswered(Runnable check) {
    whileUnanswered = check;
  }

  void wrote(boolean wantsBeat) {
    owesBeat = false;
    wroteThisTick = true;
    if (wantsBeat) {
      silentTicks = Math.max(silentTicks, 0);
      arm();
    }
  }

  void heard() {
    silentTicks = NOT_COUNTING;
  }

  void frameIncomplete() {
    frameTicks = Math.max(frameTicks, 0);
    oweBeat();
  }

  void frameComplete() {
    frameTicks = NOT_COUNTING;
  }

  void oweBeat() {
    owesBeat = true;
    arm();
  }

  void setPaused(boolean paused) {
    this.paused = paused;
    arm();
  }

  void arm() {
    if (!armed) {
      armed = true;
      long nanos = TICK_MILLIS * 1_000_000 - Math.floorMod(System.nanoTime(), GRID_NANOS);
      home.schedule(this::tick, nanos);
    }
  }

  private void tick() {
    armed = false;
    if (connection.hasEnded()) {
      return;
    }
    if (!connection.isOpen() || (!paused && silentTicks >= OVERDUE_TICKS)) {
      whileUnanswered.run();
    }
    if (!connection.isOpen()) {
      if (++handshakeTicks * TICK_MILLIS > settings.silenceMillis()) {
        giveUp("no Tidewater handshake came within " + settings.silenceMillis());
      }
      arm();
      return;
    }
    // A busy connection is sure to say something before the next tick.
    if ((owesBeat || paused) && !wroteThisTick) {
      owesBeat = false;
      connection.beat();
    }
    wroteThisTick = false;
    if (!paused && silentTicks >= 0 && ++silentTicks * TICK_MILLIS > settings.silenceMillis()) {
      giveUp("the other side was silent for " + settings.silenceMillis());
    }
    if (!paused && frameTicks >= 0 && ++frameTicks * TICK_MILLIS > settings.frameMillisMax()) {
      giveUp("a frame took over " + settings.frameMillisMax());
    }
    if (paused || owesBeat || silentTicks >= 0 || frameTicks >= 0) {
      arm();
    }
  }

  private void giveUp(String reason) {
    connection.deny(new TransportException(Kind.SILENT, reason + " ms"));
  }
}
