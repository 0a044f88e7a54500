package io.tidewater.commands;

import io.tidewater.cli.MoreCommands;
import java.util.List;

/** Adds {@code demo}, {@code bench} and {@code chaos}. */
public final class RigCommands implements MoreCommands {
  @Override
  public void addTo(List<Class<?>> commands) {
    commands.addFirst(DemoCommand.class);
    commands.add(BenchCommand.class);
    commands.add(ChaosCommand.class);
  }
}
