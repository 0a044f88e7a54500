package io.tidewater.recipes.spring;

import io.tidewater.client.Tidewater;
import org.springframework.beans.factory.annotation.Value;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.context.annotation.Bean;

/** Has one client, which Spring closes at shutdown. */
@SpringBootApplication
public class Application {
  public static void main(String[] args) {
    SpringApplication.run(Application.class, args);
  }

  @Bean
  Tidewater tidewater(@Value("${tidewater.servers}") String servers) {
    return Tidewater.builder(servers).build();
  }

  @Bean
  Mailer mailer() {
    return address -> System.out.println("Welcome, " + address);
  }
}
