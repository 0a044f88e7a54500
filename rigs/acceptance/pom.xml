<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>io.tidewater</groupId><artifactId>tidewater</artifactId><version>0.5.0</version><relativePath>../..</relativePath></parent>
  <artifactId>tidewater-acceptance</artifactId>
  <description>HTTP, SQS and the dashboard, tested from outside against a real cluster</description>
  <properties>
    <maven.install.skip>true</maven.install.skip>
    <maven.deploy.skip>true</maven.deploy.skip>
    <!-- These tests mostly wait for timers, so more of them can run at once than of other modules'. -->
    <forkCount>0.22C</forkCount>
  </properties>
  <dependencies>
    <dependency><groupId>io.tidewater</groupId><artifactId>tidewater-bench</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.tidewater</groupId><artifactId>tidewater-cli</artifactId><version>${project.version}</version><scope>test</scope></dependency>
    <dependency><groupId>io.tidewater</groupId><artifactId>tidewater-model</artifactId><version>${project.version}</version><scope>test</scope></dependency>
    <dependency><groupId>com.atlassian.oai</groupId><artifactId>swagger-request-validator-core</artifactId><version>2.44.9</version><scope>test</scope></dependency>
    <dependency><groupId>software.amazon.awssdk</groupId><artifactId>url-connection-client</artifactId><version>2.59.7</version><scope>test</scope></dependency>
    <dependency>
      <groupId>software.amazon.awssdk</groupId><artifactId>sqs</artifactId><version>2.59.7</version><scope>test</scope>
      <exclusions>
        <exclusion><groupId>software.amazon.awssdk</groupId><artifactId>netty-nio-client</artifactId></exclusion>
        <exclusion><groupId>software.amazon.awssdk</groupId><artifactId>apache5-client</artifactId></exclusion>
      </exclusions>
    </dependency>
  </dependencies>
  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <environmentVariables><AWS_EC2_METADATA_DISABLED>true</AWS_EC2_METADATA_DISABLED></environmentVariables>
          <systemPropertyVariables><junit.jupiter.execution.timeout.default>3m</junit.jupiter.execution.timeout.default></systemPropertyVariables>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
