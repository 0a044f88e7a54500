<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>io.tidewater</groupId><artifactId>tidewater</artifactId><version>0.5.0</version><relativePath>../..</relativePath></parent>
  <artifactId>tidewater-commands</artifactId>
  <description>Adds demo, bench and chaos to the tidewater command</description>
  <dependencies>
    <dependency><groupId>io.tidewater</groupId><artifactId>tidewater-cli</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.tidewater</groupId><artifactId>tidewater-bench</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.tidewater</groupId><artifactId>tidewater-chaos</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>com.tngtech.archunit</groupId><artifactId>archunit</artifactId><version>1.5.1</version><scope>test</scope></dependency>
  </dependencies>
  <build>
    <finalName>tidewater-commands</finalName>
    <plugins>
      <!-- Tells scripts/build which jars the program needs. -->
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <version>3.11.0</version>
        <executions>
          <execution>
            <phase>package</phase>
            <goals><goal>build-classpath</goal></goals>
            <configuration><includeScope>runtime</includeScope><outputFile>${project.build.directory}/classpath</outputFile></configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
