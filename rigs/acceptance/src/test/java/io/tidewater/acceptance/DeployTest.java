package io.tidewater.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeployTest {
  private static final Path ROOT = Path.of("../..");
  private static final String ZONE = "topology.kubernetes.io/zone";

  @Test
  void peersHaveAServiceWithEveryPodAndClientsOneWithTheReady() throws IOException {
    assertThat(objectsOf("Service"))
        .map(service -> service.at("/spec/publishNotReadyAddresses").asBoolean())
        .containsExactlyInAnyOrder(true, false);
  }

  @Test
  void podsAreSpreadByZoneAndKnowTheirs() throws IOException {
    JsonNode pod = objectsOf("StatefulSet").getFirst().at("/spec/template/spec");
    assertThat(pod.path("topologySpreadConstraints").findValuesAsText("topologyKey"))
        .contains(ZONE);
    assertThat(pod.at("/containers/0/args")).map(JsonNode::asText).contains("--zone=$(ZONE)");
    assertThat(pod.at("/containers/0/env"))
        .filteredOn(variable -> variable.path("name").asText().equals("ZONE"))
        .map(variable -> variable.at("/valueFrom/fieldRef/fieldPath").asText())
        .containsExactly("metadata.labels['" + ZONE + "']");
  }

  @Test
  void everyAlertHasARunbookAndATest() throws IOException {
    List<String> runbooks = Files.readAllLines(ROOT.resolve("docs/operating/runbooks.md"));
    String tests = Files.readString(ROOT.resolve("deploy/alerts-test.yml"));
    assertThat(documentsOf("alerts.yml").getFirst().findParents("alert"))
        .isNotEmpty()
        .allSatisfy(rule -> {
          String name = rule.get("alert").asText();
          assertThat(rule.at("/annotations/runbook").asText())
              .isEqualTo("docs/operating/runbooks.md#" + name.toLowerCase(Locale.ROOT));
          assertThat(runbooks).contains("## " + name);
          assertThat(tests).contains(name);
        });
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "META-INF/native/libnetty_transport_native_epoll_aarch_64.so",
        "librocksdbjni-linux-aarch64.so"
      })
  void theNativeLibrariesForArmAreShipped(String library) {
    assertThat(DeployTest.class.getResource("/" + library)).isNotNull();
  }

  private static List<JsonNode> objectsOf(String kind) throws IOException {
    return documentsOf("kubernetes.yaml").stream()
        .filter(object -> object.path("kind").asText().equals(kind))
        .toList();
  }

  private static List<JsonNode> documentsOf(String file) throws IOException {
    String text = Files.readString(ROOT.resolve("deploy", file));
    return new YAMLMapper().readerFor(JsonNode.class).<JsonNode>readValues(text).readAll();
  }
}
