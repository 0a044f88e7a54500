<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>io.tidewater</groupId><artifactId>tidewater</artifactId><version>0.5.0</version><relativePath>../..</relativePath></parent>
  <artifactId>tidewater-simulator</artifactId>
  <description>A whole cluster and its faults from one seed</description>
  <dependencies>
    <dependency>
      <groupId>io.tidewater</groupId><artifactId>tidewater-server</artifactId><version>${project.version}</version>
      <!-- Log lines go to the simulated world instead. -->
      <exclusions><exclusion><groupId>org.slf4j</groupId><artifactId>slf4j-simple</artifactId></exclusion></exclusions>
    </dependency>
    <dependency><groupId>io.tidewater</groupId><artifactId>tidewater-client-core</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.tidewater</groupId><artifactId>tidewater-world</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.tidewater</groupId><artifactId>tidewater-model</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>info.picocli</groupId><artifactId>picocli</artifactId></dependency>
    <dependency><groupId>com.code-intelligence</groupId><artifactId>jazzer-junit</artifactId><version>0.30.0</version><scope>test</scope></dependency>
  </dependencies>
  <build>
    <plugins>
      <!-- Jazzer instruments its whole JVM, which would slow the seeds down. -->
      <plugin><artifactId>maven-surefire-plugin</artifactId><configuration><reuseForks>false</reuseForks></configuration></plugin>
      <!-- The run script reads the class path from this file. -->
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <version>3.9.0</version>
        <executions>
          <execution>
            <phase>package</phase>
            <goals><goal>build-classpath</goal></goals>
            <configuration><includeScope>runtime</includeScope><outputFile>${project.build.directory}/classpath</outputFile><silent>true</silent></configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
