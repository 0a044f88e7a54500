package io.tidewater.cli;

import picocli.CommandLine.ExitCode;

/** A failure whose message alone tells the user what to change. */
public final class UserError extends RuntimeException {
  private final int exitCode;

  public UserError(String message) {
    this(message, ExitCode.SOFTWARE);
  }

  private UserError(String message, int exitCode) {
    super(message);
    this.exitCode = exitCode;
  }

  /** For a command line that is wrong, whatever the cluster and the files hold. */
  public static UserError misuse(String message) {
    return new UserError(message, ExitCode.USAGE);
  }

  int exitCode() {
    return exitCode;
  }
}
