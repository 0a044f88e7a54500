package io.tidewater.simulator;

import io.tidewater.world.World;
import org.jspecify.annotations.Nullable;
import org.slf4j.ILoggerFactory;
import org.slf4j.IMarkerFactory;
import org.slf4j.Marker;
import org.slf4j.event.Level;
import org.slf4j.helpers.BasicMarkerFactory;
import org.slf4j.helpers.LegacyAbstractLogger;
import org.slf4j.helpers.MessageFormatter;
import org.slf4j.helpers.NOPMDCAdapter;
import org.slf4j.spi.MDCAdapter;
import org.slf4j.spi.SLF4JServiceProvider;

/**
 * Sends the nodes' log lines to the world that runs on this thread. Nodes log their rare paths, so
 * counting the lines by template shows which paths the faults reach.
 */
public final class LogTap implements SLF4JServiceProvider {
  public static final ScopedValue<World> WORLD = ScopedValue.newInstance();

  @Override
  public ILoggerFactory getLoggerFactory() {
    return WorldLogger::new;
  }

  @Override
  public IMarkerFactory getMarkerFactory() {
    return new BasicMarkerFactory();
  }

  @Override
  public MDCAdapter getMDCAdapter() {
    return new NOPMDCAdapter();
  }

  @Override
  public String getRequestedApiVersion() {
    return "2.0.99";
  }

  @Override
  public void initialize() {}

  private static final class WorldLogger extends LegacyAbstractLogger {
    private final boolean ours;

    WorldLogger(String className) {
      ours = className.startsWith("io.tidewater");
      name = className.substring(className.lastIndexOf('.') + 1);
    }

    @Override
    protected void handleNormalizedLoggingCall(
        Level level,
        @Nullable Marker marker,
        String template,
        Object @Nullable [] arguments,
        @Nullable Throwable failure) {
      World world = WORLD.get();
      world.count(name + ": " + template);
      if (world.isTracing()) {
        String line = MessageFormatter.basicArrayFormat(template, arguments);
        world.traceHere(level + " " + name + ": " + line + (failure == null ? "" : " " + failure));
      }
    }

    @Override
    protected @Nullable String getFullyQualifiedCallerName() {
      return null;
    }

    @Override
    public boolean isTraceEnabled() {
      return false;
    }

    @Override
    public boolean isDebugEnabled() {
      return ours && WORLD.isBound();
    }

    @Override
    public boolean isInfoEnabled() {
      return isDebugEnabled();
    }

    @Override
    public boolean isWarnEnabled() {
      return isDebugEnabled();
    }

    @Override
    public boolean isErrorEnabled() {
      return isDebugEnabled();
    }
  }
}
