package io.tidewater.cli;

import io.tidewater.server.PrimaryAccess;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How a standby's nodes get into its primary. */
final class PrimaryOptions {
  @Option(
      names = "--primary-token-file",
      paramLabel = "FILE",
      description =
          "For a standby: has the secret of a token with the mirror right at the primary.")
  private @Nullable Path tokenFile;

  @Option(
      names = "--primary-ca",
      paramLabel = "FILE",
      description = "For a standby: the primary's certificate authority (default: its own).")
  private @Nullable Path authority;

  PrimaryAccess access() {
    return new PrimaryAccess(tokenFile, authority);
  }
}
