<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>io.tidewater</groupId><artifactId>tidewater</artifactId><version>0.5.0</version></parent>
  <artifactId>tidewater-embedded</artifactId>
  <description>A real one-node cluster inside an application's tests</description>
  <!-- Its tests run as a user's would, with no JVM flags. -->
  <properties><argLine></argLine></properties>
  <dependencies>
    <dependency><groupId>io.tidewater</groupId><artifactId>tidewater-server</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.tidewater</groupId><artifactId>tidewater-client</artifactId><version>${project.version}</version></dependency>
  </dependencies>
  <build>
    <plugins>
      <!-- These tests run before shading. Those of the examples run after it. -->
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration><classpathDependencyExcludes>io.tidewater:tidewater-client</classpathDependencyExcludes></configuration>
      </plugin>
      <!-- Or a second build would shade the shaded jar. -->
      <plugin><artifactId>maven-jar-plugin</artifactId><configuration><forceCreation>true</forceCreation></configuration></plugin>
      <plugin>
        <artifactId>maven-shade-plugin</artifactId>
        <configuration>
          <artifactSet><includes><include>io.tidewater:*</include><include>io.netty:*</include><include>org.ow2.asm:*</include></includes><excludes><exclude>io.tidewater:tidewater-client</exclude></excludes></artifactSet>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
