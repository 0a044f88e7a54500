package io.tidewater.acceptance;

import static io.tidewater.acceptance.Client.Trait.HTTP;
import static io.tidewater.acceptance.Client.Trait.REMOVALS;
import static io.tidewater.acceptance.Client.Trait.WORKER;

import io.tidewater.cli.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The clients that the tests hold to the same behaviour. A further language takes a constant here,
 * and its programs in {@code conformance/}. Its traits say which tests it meets.
 */
enum Client {
  JAVA("true", "", WORKER) {
    @Override
    List<String> command(String program) {
      String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
      return List.of(java, "-Xmx256m", "-cp", System.getProperty("java.class.path"), "Driver.java");
    }
  },
  NODE(
      "npm install --prefix . --offline --no-audit --no-fund ./tidewater-client-*.tgz",
      "node %s.mjs",
      HTTP,
      WORKER,
      REMOVALS),
  GO(
      "tar -xzf tidewater-go-*.tar.gz && cd go && go mod edit -replace tidewater=../tidewater-go"
          + " && GOPROXY=off CGO_ENABLED=0 go build -buildvcs=false -o bin/ ./...",
      "go/bin/%s",
      HTTP,
      WORKER),
  PYTHON(
      "python3 -m pip install --no-index --target . ./*.whl",
      "python3 %s.py",
      HTTP,
      WORKER,
      REMOVALS),
  RUBY("gem install --local --no-document --install-dir gems ./*.gem", "ruby %s.rb", HTTP, WORKER),
  PHP(
      "tar -xzf tidewater-php-*.tar.gz && COMPOSER_HOME=.composer composer install -n",
      "php %s.php",
      HTTP);

  /** What a client has, beyond enqueues. */
  enum Trait {
    HTTP,
    WORKER,
    /** Look-ups, cancels, purges and deletions. */
    REMOVALS
  }

  private final String installation;
  private final String command;

  @SuppressWarnings("ImmutableEnumChecker") // Set.of is immutable.
  private final Set<Trait> traits;

  /**
   * @param installation a shell command, run beside the built packages and the programs
   * @param command runs the program whose name stands for {@code %s}
   */
  Client(String installation, String command, Trait... traits) {
    this.installation = installation;
    this.command = command;
    this.traits = Set.of(traits);
  }

  static List<Client> with(Trait... wanted) {
    return Stream.of(values()).filter(client -> client.traits.containsAll(Set.of(wanted))).toList();
  }

  String installation() {
    return installation;
  }

  List<String> command(String program) {
    return List.of(command.formatted(program).split(" ", -1));
  }

  /** Starts one of this client's programs, once {@link ClientPackages} has installed them. */
  Program start(String program, Object... arguments) throws IOException {
    return start(Map.of(), program, arguments);
  }

  Program start(Map<String, String> environment, String program, Object... arguments)
      throws IOException {
    return Program.start(
        ClientPackages.DIRECTORY,
        environment,
        Stream.concat(command(program).stream(), Stream.of(arguments).map(String::valueOf))
            .toList());
  }

  /** Starts the program that {@link Conformance} describes. Only an HTTP client takes the URLs. */
  Program drive(LocalCluster cluster, String urls, String command, String queue, Object... numbers)
      throws IOException {
    String servers = traits.contains(HTTP) ? urls : String.join(",", cluster.addresses());
    return start(
        "driver", Stream.concat(Stream.of(command, servers, queue), Stream.of(numbers)).toArray());
  }
}
