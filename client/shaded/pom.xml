<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>io.tidewater</groupId><artifactId>tidewater</artifactId><version>0.5.0</version><relativePath>../..</relativePath></parent>
  <artifactId>tidewater-client</artifactId>
  <description>The Java client: producer, worker and administration</description>
  <dependencies>
    <dependency><groupId>io.tidewater</groupId><artifactId>tidewater-client-core</artifactId><version>${project.version}</version></dependency>
  </dependencies>
  <build>
    <plugins>
      <!-- Or a second build would shade the shaded jar. -->
      <plugin><artifactId>maven-jar-plugin</artifactId><configuration><forceCreation>true</forceCreation></configuration></plugin>
      <plugin>
        <artifactId>maven-shade-plugin</artifactId>
        <configuration>
          <artifactSet><includes><include>io.tidewater:*</include><include>io.netty:*</include><include>org.ow2.asm:*</include></includes></artifactSet>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
