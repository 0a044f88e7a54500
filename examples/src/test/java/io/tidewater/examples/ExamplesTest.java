package io.tidewater.examples;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.client.Selections;
import io.tidewater.embedded.EmbeddedTidewater;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.OS;

@Timeout(120)
final class ExamplesTest {
  @AutoClose private static final EmbeddedTidewater TIDEWATER = EmbeddedTidewater.start();

  private interface Example {
    void main(String[] args) throws Exception;
  }

  @Test
  void theApplicationsNettyIsAnotherThanTheClients() throws Exception {
    assertThat(io.netty.util.Version.identify().get("netty-common"))
        .asString()
        .startsWith("netty-common-4.1.");
    assertThat(
            Class.forName("io.tidewater.shaded.io.netty.channel.epoll.Epoll")
                .getMethod("isAvailable")
                .invoke(null))
        .isEqualTo(
            OS.LINUX.isCurrentOs()
                && List.of("amd64", "aarch64").contains(System.getProperty("os.arch")));
  }

  @Test
  void helloWorldGreets() throws Exception {
    assertThat(outputOf(HelloWorld::main)).containsExactly("Hello, world");
  }

  @Test
  void manyJobsAreAllCompleted() throws Exception {
    assertThat(outputOf(ManyJobs::main)).containsExactly("saved 10000", "completed 10000");
    assertThat(TIDEWATER.client().admin().purge(Selections.queue("mail")).dryRun(true).run())
        .isZero();
  }

  @Test
  void aDeadLetterSucceedsOnceRedriven() throws Exception {
    assertThat(outputOf(DeadLetters::main))
        .containsExactly("dead after 2 attempts: the bank is down", "charged order 17");
  }

  @Test
  void aPulledJobIsCompleted() throws Exception {
    assertThat(outputOf(PullJobs::main)).containsExactly("remind: OK");
  }

  private static List<String> outputOf(Example example) throws Exception {
    PrintStream original = System.out;
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    System.setOut(new PrintStream(output, true, StandardCharsets.UTF_8));
    try {
      example.main(new String[] {TIDEWATER.address()});
    } finally {
      System.setOut(original);
    }
    return output.toString(StandardCharsets.UTF_8).lines().toList();
  }
}
