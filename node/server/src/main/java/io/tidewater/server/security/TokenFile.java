package io.tidewater.server.security;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidewater.protocol.access.Right;
import io.tidewater.protocol.access.Token;
import io.tidewater.protocol.access.Tokens;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.exc.StreamReadException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.exc.UnrecognizedPropertyException;
import tools.jackson.databind.json.JsonMapper;

/**
 * The file of tokens, of which every node has a copy.
 *
 * @param clusterSecret proves one node to another and seals leases; no client ever has it
 * @param nextClusterSecret is accepted too, before any node uses it
 * @param previousClusterSecret is accepted too, while some node may still use it
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record TokenFile(
    String clusterSecret,
    @Nullable String nextClusterSecret,
    @Nullable String previousClusterSecret,
    List<Entry> tokens) {
  /** The secret that a token had before it was rotated, which is valid until that time. */
  public record Previous(String secret, Instant until) {
    public Previous {
      checkSecret("a previous secret", secret);
      Objects.requireNonNull(until);
    }

    @Override
    public String toString() {
      return "a secret until " + until;
    }
  }

  private static final int SECRET_CHARS_MIN = 16;
  private static final String SHAPE =
      "expected JSON with cluster_secret and tokens, each token with name, secret,"
          + " and any of produce, work, admin, read, inspect, mirror and previous";
  private static final JsonMapper JSON =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(SerializationFeature.INDENT_OUTPUT)
          .build();

  /**
   * One token, and its queues for each right. An unused {@code inspect} or {@code mirror} is left
   * out, as earlier releases refuse them.
   */
  public record Entry(
      String name,
      String secret,
      List<String> produce,
      List<String> work,
      List<String> admin,
      List<String> read,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> inspect,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> mirror,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Previous previous) {
    /** A right that the file leaves out is on no queue. */
    public Entry {
      produce = orNone(produce);
      work = orNone(work);
      admin = orNone(admin);
      read = orNone(read);
      inspect = orNone(inspect);
      mirror = orNone(mirror);
      if (!mirror.stream().allMatch(Token.EVERY_QUEUE::equals)) {
        throw new IllegalArgumentException("the mirror right of token " + name + " must be on *");
      }
      // The name doubles as an SQS access key ID, in a header whose parts '/' and ',' divide.
      if (!name.matches("[\\w.-]{1,128}")) {
        throw new IllegalArgumentException(
            "a token's name must be 1 to 128 letters, digits, '.', '_' or '-'");
      }
      checkSecret("the secret of token " + name, secret);
    }

    public Entry(
        String name,
        String secret,
        List<String> produce,
        List<String> work,
        List<String> admin,
        List<String> read,
        List<String> inspect) {
      this(name, secret, produce, work, admin, read, inspect, List.of(), null);
    }

    public Entry forStandby() {
      List<String> all = List.of(Token.EVERY_QUEUE);
      return new Entry(name, secret, produce, work, admin, read, inspect, all, previous);
    }

    public Entry withSecrets(String present, @Nullable Previous earlier) {
      return new Entry(name, present, produce, work, admin, read, inspect, mirror, earlier);
    }

    /** Null once the overlap has ended. */
    public @Nullable Previous previousAt(Instant now) {
      return previous != null && now.isBefore(previous.until()) ? previous : null;
    }

    private Stream<Token> tokensAt(Instant now) {
      Previous earlier = previousAt(now);
      return earlier == null
          ? Stream.of(toToken(secret))
          : Stream.of(toToken(secret), toToken(earlier.secret()));
    }

    private static List<String> orNone(@Nullable List<String> queues) {
      return queues == null ? List.of() : queues;
    }

    private Token toToken(String withSecret) {
      return new Token(
          name,
          withSecret,
          Map.of(
              Right.PRODUCE,
              Set.copyOf(produce),
              Right.WORK,
              Set.copyOf(work),
              Right.ADMIN,
              Set.copyOf(admin),
              Right.READ,
              Set.copyOf(read),
              Right.INSPECT,
              Set.copyOf(inspect),
              Right.MIRROR,
              Set.copyOf(mirror)));
    }

    @Override
    public String toString() {
      return "token " + name;
    }
  }

  public TokenFile {
    checkSecret("cluster_secret", clusterSecret);
    if (nextClusterSecret != null) {
      checkSecret("next_cluster_secret", nextClusterSecret);
    }
    if (previousClusterSecret != null) {
      checkSecret("previous_cluster_secret", previousClusterSecret);
    }
    Set<String> names = new HashSet<>();
    for (Entry token : tokens) {
      if (!names.add(token.name())) {
        throw new IllegalArgumentException(token + " has the name of another");
      }
    }
    var _ = new Tokens(tokens.stream().flatMap(each -> each.tokensAt(Instant.MIN)).toList());
  }

  public TokenFile(String clusterSecret, List<Entry> tokens) {
    this(clusterSecret, null, null, tokens);
  }

  public TokenFile with(List<Entry> changed) {
    return new TokenFile(clusterSecret, nextClusterSecret, previousClusterSecret, changed);
  }

  /**
   * The next of the three steps that change the cluster's secret. Nodes whose files are one step
   * apart accept each other.
   */
  public TokenFile rotatedByAStep() {
    if (nextClusterSecret != null) {
      return new TokenFile(nextClusterSecret, null, clusterSecret, tokens);
    }
    return new TokenFile(
        clusterSecret, previousClusterSecret == null ? newSecret() : null, null, tokens);
  }

  /** All that are accepted, and first the one in use. */
  List<String> clusterSecrets() {
    return Stream.of(clusterSecret, nextClusterSecret, previousClusterSecret)
        .filter(Objects::nonNull)
        .toList();
  }

  private static void checkSecret(String what, String secret) {
    if (secret.length() < SECRET_CHARS_MIN) {
      throw new IllegalArgumentException(
          what + " must have at least " + SECRET_CHARS_MIN + " characters");
    }
  }

  public static String newSecret() {
    byte[] bytes = new byte[24];
    new SecureRandom().nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }

  public static TokenFile read(Path file) throws IOException {
    // Docker makes one in place of a missing file, and the JDK's error would not name it.
    if (Files.isDirectory(file)) {
      throw new IOException(file + " is a directory, not a file of tokens");
    }
    try {
      TokenFile read = JSON.readValue(Files.readAllBytes(file), TokenFile.class);
      if (read == null) {
        throw new IOException(file + ": " + SHAPE);
      }
      return read;
    } catch (JacksonException e) {
      int line = e.getLocation() == null ? 0 : e.getLocation().getLineNr();
      throw new IOException(file + (line > 0 ? ", line " + line : "") + ": " + causeOf(e));
    }
  }

  /** The parser's own message may quote a secret, so neither it nor the exception is passed on. */
  private static String causeOf(JacksonException failure) {
    if (failure.getCause() instanceof IllegalArgumentException invalid) {
      return String.valueOf(invalid.getMessage());
    }
    if (failure instanceof StreamReadException) {
      return "not valid JSON, or a field is given twice";
    }
    return failure instanceof UnrecognizedPropertyException unknown
            && unknown.getPropertyName().length() < SECRET_CHARS_MIN
        ? "unknown field " + unknown.getPropertyName() + "; " + SHAPE
        : SHAPE;
  }

  /** Gives a file's next contents. */
  public interface Edit {
    TokenFile apply(Path file) throws IOException;
  }

  /** Edits the file, or the one that it links to, while no other process does. */
  public static void edit(Path given, Edit edit) throws IOException {
    Path file = Files.isSymbolicLink(given) ? given.toRealPath() : given;
    // The file itself is replaced, and a lock on it would stay with the old one.
    Path lock = SecretFiles.createFolderOf(file).resolve("." + file.getFileName() + ".lock");
    try (var channel =
            FileChannel.open(
                lock,
                StandardOpenOption.CREATE,
                StandardOpenOption.WRITE,
                LinkOption.NOFOLLOW_LINKS);
        var _ = channel.lock()) {
      copyOwner(file, lock);
      edit.apply(file).write(file);
    }
  }

  public void write(Path file) throws IOException {
    SecretFiles.write(file, JSON.writeValueAsString(this) + "\n");
  }

  private static void copyOwner(Path from, Path to) throws IOException {
    if (Files.exists(from)) {
      Files.setAttribute(to, "owner:owner", Files.getOwner(from), LinkOption.NOFOLLOW_LINKS);
    }
  }

  List<Token> tokensAt(Instant now) {
    return tokens.stream().flatMap(each -> each.tokensAt(now)).toList();
  }

  @Override
  public String toString() {
    return tokens.toString();
  }
}
