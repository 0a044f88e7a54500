package io.tidewater.cli;

import java.util.List;

/** A service by which another jar on the class path adds commands. */
public interface MoreCommands {
  /** The list is in the order of the help. */
  void addTo(List<Class<?>> commands);
}
