package io.tidewater.server.runtime;

import io.tidewater.platform.Component;
import io.tidewater.transport.Pace;
import java.util.function.Consumer;

/** A node's main loop, and its dispatcher's. On a small machine they are one and the same. */
public final class Loops {
  /** With fewer cores a second thread would only add wake-ups. */
  private static final int CORES_FOR_TWO_THREADS = 4;

  private record Both(Component first, Component second) implements Component {
    @Override
    public void tick() {
      first.tick();
      second.tick();
    }

    @Override
    public void flush() {
      first.flush();
      second.flush();
    }

    @Override
    public boolean isAtRest() {
      return first.isAtRest() && second.isAtRest();
    }
  }

  private final NodeLoop main;
  private final NodeLoop dispatch;

  public Loops(int cores) {
    Pace pace = new Pace(Pace.SERVER_ROUND_NANOS);
    main = new NodeLoop(pace);
    dispatch = cores >= CORES_FOR_TWO_THREADS ? new NodeLoop(pace.sibling()) : main;
  }

  public NodeLoop main() {
    return main;
  }

  public NodeLoop dispatch() {
    return dispatch;
  }

  public boolean areApart() {
    return !dispatch.equals(main);
  }

  /**
   * Drives both until the main loop, on the calling thread, is stopped or either throws.
   *
   * @param started is given the means to end a second thread
   */
  public void run(Component mainWork, Component dispatchWork, Consumer<AutoCloseable> started) {
    if (areApart()) {
      started.accept(dispatch.runBeside(main, "dispatch", dispatchWork));
      main.run(mainWork);
    } else {
      main.run(new Both(mainWork, dispatchWork));
    }
  }
}
