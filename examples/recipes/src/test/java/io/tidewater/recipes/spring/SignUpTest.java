package io.tidewater.recipes.spring;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.embedded.EmbeddedTidewater;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.springframework.beans.factory.annotation.Autowired;
import org.springframework.boot.test.context.SpringBootTest;
import org.springframework.boot.test.context.TestConfiguration;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Primary;
import org.springframework.test.annotation.DirtiesContext;
import org.springframework.test.context.DynamicPropertyRegistrar;

@SpringBootTest
@DirtiesContext
final class SignUpTest {
  private static final BlockingQueue<String> WELCOMED = new LinkedBlockingQueue<>();

  @TestConfiguration
  static class Beans {
    @Bean
    EmbeddedTidewater node() {
      return EmbeddedTidewater.start();
    }

    @Bean
    DynamicPropertyRegistrar servers(EmbeddedTidewater node) {
      return properties -> properties.add("tidewater.servers", node::address);
    }

    @Bean
    @Primary
    Mailer fakeMailer() {
      return WELCOMED::add;
    }
  }

  @Test
  void aNewUserIsWelcomed(@Autowired SignUp signUp) throws InterruptedException {
    signUp.register("ada@example.com");
    assertThat(WELCOMED.poll(1, TimeUnit.MINUTES)).isEqualTo("ada@example.com");
  }
}
