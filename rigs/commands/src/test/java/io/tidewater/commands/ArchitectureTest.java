package io.tidewater.commands;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.fields;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("io.tidewater");

  private static final String[] STATE_MACHINES = {
    "io.tidewater.consensus..",
    "io.tidewater.log..",
    "io.tidewater.relay..",
    "io.tidewater.dispatch..",
    "io.tidewater.control..",
    "io.tidewater.server.node.."
  };

  /** What would make a run differ from one with the same seed. */
  private static final List<String> OUTSIDE_WORLD =
      List.of(
          "java.lang.System.(currentTimeMillis|nanoTime|identityHashCode|getenv|getProperty)\\(.*",
          "java.time.\\w+.(now|system\\w*)\\(.*",
          "java.lang.Math.random\\(\\)",
          "java.util.UUID.randomUUID\\(\\)",
          "java.util.(Splittable)?Random.<init>\\(\\)",
          "java.util.concurrent.(Executors|ForkJoinPool|ThreadLocalRandom|CompletableFuture|locks.LockSupport)\\..*",
          "java.lang.(Thread|Runtime|ProcessBuilder)\\..*",
          "java.util.Timer\\..*",
          ".*\\.parallel(Stream)?\\(\\)");

  @Test
  void modulesDependOneWay() {
    slices().matching("io.tidewater.(*)..").should().beFreeOfCycles().check(CLASSES);
    layeredArchitecture()
        .consideringOnlyDependenciesInLayers()
        .layer("shared")
        .definedBy("io.tidewater.protocol..")
        .layer("platform")
        .definedBy("io.tidewater.platform..")
        .layer("state machines")
        .definedBy(STATE_MACHINES)
        .layer("client")
        .definedBy("io.tidewater.transport..", "io.tidewater.client..")
        .layer("users of the client")
        .definedBy("io.tidewater.gateway..", "io.tidewater.bench..", "io.tidewater.chaos..")
        .layer("runtime")
        .definedBy("io.tidewater.server", "io.tidewater.server.(net|runtime|security|storage)")
        .whereLayer("shared")
        .mayNotAccessAnyLayer()
        .whereLayer("platform")
        .mayOnlyAccessLayers("shared")
        .whereLayer("state machines")
        .mayOnlyAccessLayers("shared", "platform")
        .whereLayer("client")
        .mayOnlyAccessLayers("shared")
        .whereLayer("users of the client")
        .mayOnlyAccessLayers("shared", "client")
        .check(CLASSES);
  }

  @Test
  void raftBuildsOnTheWriteAheadLogAndBothKeepTheirStatePrivate() {
    slices().matching("io.tidewater.consensus.(*)").should().beFreeOfCycles().check(CLASSES);
    assertFieldsArePrivate("io.tidewater.consensus..");
  }

  @Test
  void theStoresPartsDependOneWayAndKeepTheirStatePrivate() {
    slices()
        .matching("io.tidewater.log.(**)")
        .that(
            DescribedPredicate.describe(
                "are the store's", slice -> slice.getNamePart(1).startsWith("store")))
        .should()
        .beFreeOfCycles()
        .check(CLASSES);
    assertFieldsArePrivate("io.tidewater.log.store..");
  }

  @Test
  void aLeadersPartsAreHandedWhatTheyUse() {
    noClasses()
        .that()
        .resideInAPackage("io.tidewater.log.lead..")
        .and()
        .haveNameNotMatching(".*\\.ShardLeader(\\$.*)?")
        .should()
        .dependOnClassesThat()
        .haveFullyQualifiedName("io.tidewater.log.lead.ShardLeader")
        .check(CLASSES);
  }

  @Test
  void aJobsLifeIsDefinedWithoutTheRestOfTheShard() {
    noClasses()
        .that()
        .resideInAPackage("io.tidewater.log.life")
        .should()
        .dependOnClassesThat()
        .haveNameMatching("io\\.tidewater\\.(?!log\\.life|protocol|platform\\.Invariant).*")
        .check(CLASSES);
  }

  @Test
  void onlyTransitionsChangeOrEndAJob() {
    assertOnlyUsedBy("(Proposals|Transitions)", "lead.Proposals.(setState|finish\\w*|addPayload)");
  }

  @Test
  void onlyStatusKnowsWhatItsComponentsMean() {
    assertOnlyUsedBy(
        "Status", "entry.Status.(attempts|leaseId|error|fellDueAtMillis|heldUntilMillis|cause)");
  }

  private static void assertOnlyUsedBy(String classes, String methods) {
    DescribedPredicate<JavaAccess<?>> uses =
        DescribedPredicate.describe(
            methods, access -> access.getTarget().getFullName().matches(".*" + methods + "\\(.*"));
    noClasses()
        .that()
        .haveNameNotMatching(".*\\." + classes)
        .should()
        .accessTargetWhere(uses)
        .check(CLASSES);
  }

  @Test
  void theDispatchersPartsDependOneWayAndKeepTheirStatePrivate() {
    slices().matching("io.tidewater.dispatch.(*)").should().beFreeOfCycles().check(CLASSES);
    assertFieldsArePrivate("io.tidewater.dispatch..");
  }

  @Test
  void onlyRigsDependOnRigs() throws IOException {
    try (Stream<Path> folders = Files.list(Path.of(".."))) {
      String[] rigs =
          folders
              .filter(folder -> Files.exists(folder.resolve("pom.xml")))
              .map(folder -> "io.tidewater." + folder.getFileName() + "..")
              .toArray(String[]::new);
      assertThat(rigs).contains("io.tidewater.bench..");
      noClasses()
          .that()
          .resideOutsideOfPackages(rigs)
          .should()
          .dependOnClassesThat()
          .resideInAnyPackage(rigs)
          .check(CLASSES);
    }
  }

  @Test
  void onlyTheWarmUpRunsOnTheInMemoryPlatform() {
    noClasses()
        .that()
        .resideOutsideOfPackages("io.tidewater.world", "io.tidewater.server.rehearsal")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("io.tidewater.world")
        .check(CLASSES);
  }

  /** Nested classes count as part of the class around them. */
  @Test
  void noClassWritesTheFieldsOfAnother() {
    noClasses()
        .should()
        .setFieldWhere(
            DescribedPredicate.describe(
                "another class declares it",
                write ->
                    write.getTarget().resolveMember().stream()
                        .anyMatch(field ->
                            !outermost(field.getOwner())
                                .equals(outermost(write.getOriginOwner())))))
        .check(CLASSES);
  }

  private static JavaClass outermost(JavaClass type) {
    return type.getEnclosingClass().map(ArchitectureTest::outermost).orElse(type);
  }

  private static void assertFieldsArePrivate(String packages) {
    fields()
        .that()
        .areDeclaredInClassesThat()
        .resideInAPackage(packages)
        .and()
        .areDeclaredInClassesThat()
        .areTopLevelClasses()
        .and()
        .areNotStatic()
        .should()
        .bePrivate()
        .check(CLASSES);
  }

  @Test
  void stateMachinesDoNoInputOrOutputOfTheirOwn() {
    noClasses()
        .that()
        .resideInAnyPackage(STATE_MACHINES)
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            "java.net..",
            "java.nio.file..",
            "java.nio.channels..",
            "java.security..",
            "io.netty.channel..",
            "org.rocksdb..")
        .orShould()
        .dependOnClassesThat()
        .haveNameMatching("java\\.io\\.(RandomAccess)?File\\w*")
        .check(CLASSES);
  }

  @Test
  void stateMachinesHaveNoThreadsClocksOrRandomnessOfTheirOwn() {
    DescribedPredicate<JavaAccess<?>> outside =
        DescribedPredicate.describe(
            "it is a thread, a clock or unseeded randomness",
            access -> OUTSIDE_WORLD.stream().anyMatch(access.getTarget().getFullName()::matches));
    noClasses()
        .that()
        .resideInAnyPackage(STATE_MACHINES)
        .should()
        .accessTargetWhere(outside)
        .check(CLASSES);
  }
}
