package io.tidewater.server.node;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.log.mirror.Ask;
import io.tidewater.log.mirror.MirrorPage;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.Request;
import io.tidewater.protocol.message.Routing;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.wire.Codec;
import io.tidewater.protocol.wire.Extension;
import io.tidewater.protocol.wire.Tag;
import io.tidewater.transport.Handshake;
import io.tidewater.transport.ProtocolVersions;
import java.io.IOException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A record's bytes follow from its declaration and the codec's rules. This pins both. */
class RecordFormatTest {
  /** Records that are encoded outside any message: on disk, or in a token or cursor. */
  private static final List<String> STORED =
      List.of(
          "client.BackupFile$Part",
          "client.core.SweepCursor$Position",
          "consensus.raft.RunFiles$Saved",
          "consensus.state.Membership",
          "consensus.state.HardState$Saved",
          "control.ClusterClock$Passed",
          "control.ControlMessage$State",
          "control.Identity",
          "control.MapCache$Saved",
          "log.lead.bulk.Sweeps$Cursor",
          "log.mirror.Delta",
          "log.store.entry.Changes",
          "log.store.entry.Finished$Details",
          "log.store.entry.LogEntry$Columns",
          "log.store.finished.FinishedTable$Row",
          "log.store.ids.IdTable",
          "log.store.index.Cut",
          "log.store.index.LaneRows$Stamp",
          "log.store.index.Rows$File",
          "log.store.index.Rows$Lane",
          "log.store.index.Rows$Shard",
          "log.store.index.Rows$Stored",
          "log.store.index.SlotTable$Summary",
          "log.store.lines.LineTable$Row",
          "log.store.resend.SqsCallRows$WithAnswers",
          "protocol.History",
          "protocol.Job",
          "protocol.LeaseToken",
          "protocol.MapDelta");

  private static final Pattern EXTENSION =
      Pattern.compile(", [\\w.\\[\\]]+(<[^?]*>)?\\? \\w+ @\\d+( advisory)?");

  sealed interface Family {}

  @Tag(100)
  @SuppressWarnings("ArrayRecordComponent") // It is only ever encoded.
  record EveryType(
      int small,
      long large,
      boolean flag,
      double fraction,
      String text,
      byte[] bytes,
      long[] run,
      Outcome.Action action,
      List<Integer> list,
      Map<String, Long> map,
      @Nullable Long absent,
      @Nullable JobKey present)
      implements Family {}

  private final Map<Integer, String> extensions = new HashMap<>();
  private final SortedSet<String> declarations = new TreeSet<>();

  @Test
  void everyStoredRecordIsDeclaredAsPinned() throws Exception {
    declareStored();
    assertPinned("stored.txt");
  }

  @Test
  void everyMessageIsDeclaredAsPinned() throws Exception {
    declareStored();
    Set<String> stored = Set.copyOf(declarations);
    Node.families().forEach(this::declare);
    declare(Ask.class);
    declare(MirrorPage.class);
    declare(Handshake.class);
    declarations.removeAll(stored);
    assertPinned("messages.txt");
  }

  /**
   * The file is as of 0.4.0, and must never change. An extension may be added to what a producer
   * only sends, and an advisory one to anything.
   */
  @Test
  void anEarlierProducerIsUnderstoodAndCanReadItsReplies() throws IOException {
    List<String> released = Files.readAllLines(Path.of("src/test/resources/formats/producer.txt"));
    Stream.of(
            Handshake.class,
            Refusal.class,
            ControlReply.MapUpdate.class,
            ShardReply.Enqueued.class,
            Routing.NodeChecked.class)
        .forEach(this::declare);
    Set<String> heard = Set.copyOf(declarations);
    ProtocolVersions.PRODUCER_MESSAGES.forEach(this::declare);

    assertThat(declarations)
        .map(line -> withoutNewExtensions(line, released, heard.contains(line)))
        .containsAll(released);
  }

  private static String withoutNewExtensions(String line, List<String> released, boolean isHeard) {
    return EXTENSION
        .matcher(line)
        .replaceAll(part -> {
          boolean isNew = released.stream().noneMatch(each -> each.contains(part.group()));
          boolean isHarmless = !isHeard || part.group().endsWith(" advisory");
          return isNew && isHarmless ? "" : "$0";
        });
  }

  private void declareStored() throws ClassNotFoundException {
    for (String name : STORED) {
      declare(Class.forName("io.tidewater." + name));
    }
  }

  private void assertPinned(String file) throws IOException {
    Files.write(Path.of("target", file), declarations);
    assertThat(declarations)
        .as("the format has changed; see docs/internals/formats.md")
        .containsExactlyInAnyOrderElementsOf(
            Files.readAllLines(Path.of("src/test/resources/formats", file)));
  }

  @Test
  void everyTypeIsEncodedAsDocumented() {
    Codec<Family> codec = Codec.of(Family.class);
    Family value =
        new EveryType(
            -2,
            1L << 35,
            true,
            1.5,
            "é",
            new byte[] {7},
            new long[] {5, 6, 4},
            Outcome.Action.EXTEND,
            List.of(1, 64),
            Map.of("k", 3L),
            null,
            new JobKey(1, 2));
    byte[] bytes =
        HexFormat.of()
            .parseHex(
                "c801 03 808080808002 01 3ff8000000000000 04c3a9 0207 060a0203 06 04028001 02026b06 00 010204"
                    .replace(" ", ""));
    assertThat(codec.encode(value)).isEqualTo(bytes);
    assertThat(codec.decode(bytes)).usingRecursiveComparison().isEqualTo(value);
  }

  @Test
  void aLeaseTokenKeepsItsText() {
    assertThat(new LeaseToken(new JobKey(1, 2), 3, 4, 5, 6)).hasToString("AgQGCAoM");
  }

  /** Notes the declarations that a type consists of, and returns its name. */
  private String declare(Type type) {
    if (type instanceof ParameterizedType generic) {
      return Stream.of(generic.getActualTypeArguments())
          .map(this::declare)
          .collect(joining(", ", declare(generic.getRawType()) + "<", ">"));
    }
    Class<?> plain = (Class<?>) type;
    if (!plain.getName().startsWith("io.tidewater.")) {
      return plain.getSimpleName();
    }
    String name = plain.getCanonicalName().substring(plain.getPackageName().length() + 1);
    if (plain.isEnum()) {
      declarations.add(name + " " + List.of(plain.getEnumConstants()));
    } else if (plain.isRecord()) {
      if (Request.class.isAssignableFrom(plain)) {
        assertThat(plain.getRecordComponents()[0].getName())
            .as("the start of " + name)
            .isEqualTo("requestId");
      }
      Tag tag = plain.getAnnotation(Tag.class);
      declarations.add(
          Stream.of(plain.getRecordComponents())
              .map(this::describe)
              .collect(joining(", ", name + "(", tag == null ? ")" : ") tag " + tag.value())));
    } else {
      Stream.of(plain.getPermittedSubclasses()).forEach(this::declare);
    }
    return name;
  }

  private String describe(RecordComponent component) {
    boolean optional = component.getAnnotatedType().isAnnotationPresent(Nullable.class);
    String text =
        declare(component.getGenericType()) + (optional ? "? " : " ") + component.getName();
    Extension extension = component.getAnnotation(Extension.class);
    if (extension == null) {
      return text;
    }
    assertThat(
            extensions.computeIfAbsent(
                extension.value(), _ -> component.getDeclaringRecord() + text))
        .as("extension " + extension.value())
        .isEqualTo(component.getDeclaringRecord() + text);
    return text + " @" + extension.value() + (extension.advisory() ? " advisory" : "");
  }
}
