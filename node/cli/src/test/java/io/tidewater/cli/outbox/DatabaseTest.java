package io.tidewater.cli.outbox;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.Map;
import java.util.Properties;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DatabaseTest {
  @ParameterizedTest
  @ValueSource(
      strings = {"k3Jq/9xTz", "12/k3Jq", "12?k3Jq", "12?k3Jq=9xTz", "k3Jq%9xTz", "a@k3Jq/9xTz"})
  void aPasswordThatIsNotEncodedIsRefusedAndNotShown(String password) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new Database("postgres://app:" + password + "@db/app", Map.of()))
        .withMessageContaining("percent-encoded")
        .withMessageNotContainingAny("k3Jq", "9xT");
  }

  @ParameterizedTest
  @CsvSource({
    "sslcrl=revoked.pem, sslcrl",
    "sslmod=require, sslmod",
    "sslmode=required, verify-full",
    "target_session_attrs=standby, primary",
    "channel_binding=require&channelBinding=disable, twice"
  })
  void aDemandThatCannotBeMetIsRefused(String query, String named) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new Database("postgres://db/app?" + query, Map.of()))
        .withMessageContaining(named);
  }

  @Test
  void aVariableThatCannotBeMetIsRefused() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new Database("postgres://db/app", Map.of("PGSSLCRL", "revoked.pem")))
        .withMessageContaining("PGSSLCRL");
  }

  @Test
  void libpqsDemandsReachTheDriver() {
    assertThat(
            parametersOf(
                Map.of("channel_binding", "require", "sslrootcert", "ca.pem"),
                Map.of("PGSSLMODE", "require", "PGCHANNELBINDING", "disable")))
        .containsEntry("channelBinding", "require")
        .containsEntry("sslmode", "verify-ca")
        .containsEntry("targetServerType", "primary");
  }

  @Test
  void noVariableWeakensWhatTheUrlDemands() {
    assertThat(parametersOf(Map.of("ssl", "true"), Map.of("PGSSLMODE", "disable")))
        .containsEntry("sslmode", "verify-full");
  }

  private static Properties parametersOf(Map<String, String> url, Map<String, String> environment) {
    var given = new Properties();
    given.putAll(url);
    return DriverParameters.of(given, environment);
  }
}
