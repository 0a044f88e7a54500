package io.tidewater.cli;

import io.tidewater.server.security.Tls;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "certs",
    header = "Make the TLS certificates for a cluster's nodes.",
    description = {
      "Makes an authority in DIR unless it has one, and a folder for each node, to be copied to"
          + " that node and given to `server --tls`. Run it again to add or renew nodes."
    })
final class CertsCommand implements Callable<Integer> {
  @Parameters(
      arity = "0..*",
      paramLabel = "HOST",
      description = "A node's host as in --advertise. Join several names of one node with commas.")
  private List<String> nodes = new ArrayList<>();

  @Option(names = "--dir", paramLabel = "DIR", description = "Default: ${DEFAULT-VALUE}.")
  private Path directory = Path.of("certs");

  @Option(names = "--valid-for", paramLabel = "DURATION", description = "Default: 825d.")
  private Duration life = Duration.ofDays(825);

  @Option(
      names = "--revoke",
      paramLabel = "FILE",
      description = "A node.pem that is no longer to pass as a node's. It may be repeated.")
  private List<Path> revoked = new ArrayList<>();

  @Option(
      names = "--new-authority",
      description = "Add an authority beside the present one, and sign with it from now on.")
  private boolean addsAuthority;

  @Option(
      names = "--drop-old-authorities",
      description = "Trust only the authority that signs, once every node has its certificate.")
  private boolean dropsAuthorities;

  @Mixin private Output output = new Output();

  @Override
  public Integer call() throws IOException {
    boolean changesTrust = addsAuthority || dropsAuthorities || !revoked.isEmpty();
    if (nodes.isEmpty() && !changesTrust) {
      throw UserError.misuse("name a HOST");
    }
    if (changesTrust && !Files.exists(directory.resolve(Tls.AUTHORITY))) {
      throw new UserError(directory + " has no authority; give its folder with --dir");
    }
    if (addsAuthority && (dropsAuthorities || !nodes.isEmpty())) {
      throw UserError.misuse(
          "give --new-authority alone, as everyone must trust it before a node uses it");
    }
    if (addsAuthority) {
      Certificates.addAuthority(directory);
    } else if (dropsAuthorities) {
      Certificates.dropOldAuthorities(directory);
    }
    Certificates certificates = Certificates.openOrCreate(directory);
    for (Path file : revoked) {
      certificates.revoke(file);
    }
    if (changesTrust) {
      certificates.spreadTrust();
      output.note("Every node's folder has changed. Copy each to its node.");
    }
    for (String hosts : nodes) {
      Path folder = certificates.issue(hosts, life);
      output.print(
          json ->
              json.writeStringProperty("host", hosts).writeStringProperty("tls", folder.toString()),
          hosts + ": tidewater server --tls " + folder);
    }
    output.note(
        "Clients trust %s. Keep %s off the nodes: it can admit new ones."
            .formatted(
                directory.resolve(Tls.AUTHORITY), directory.resolve(Certificates.AUTHORITY_KEY)));
    return 0;
  }
}
