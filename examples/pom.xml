<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>io.tidewater</groupId><artifactId>tidewater</artifactId><version>0.5.0</version></parent>
  <artifactId>tidewater-examples</artifactId>
  <description>Small programs that use the Java client</description>
  <properties><maven.compiler.release>17</maven.compiler.release><maven.compiler.testRelease>25</maven.compiler.testRelease></properties>
  <!-- The tests run as an application's do under Spring Boot 3.5, which pins Netty 4.1. -->
  <dependencyManagement>
    <dependencies>
      <dependency><groupId>io.netty</groupId><artifactId>netty-bom</artifactId><version>4.1.121.Final</version><type>pom</type><scope>import</scope></dependency>
    </dependencies>
  </dependencyManagement>
  <dependencies>
    <dependency><groupId>io.tidewater</groupId><artifactId>tidewater-client</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.tidewater</groupId><artifactId>tidewater-embedded</artifactId><version>${project.version}</version><scope>test</scope></dependency>
    <dependency><groupId>io.netty</groupId><artifactId>netty-codec-http</artifactId><scope>test</scope></dependency>
    <dependency><groupId>io.netty</groupId><artifactId>netty-transport-classes-epoll</artifactId><scope>test</scope></dependency>
  </dependencies>
  <build>
    <plugins>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <version>3.11.0</version>
        <executions>
          <execution>
            <phase>package</phase>
            <goals><goal>copy-dependencies</goal></goals>
            <configuration><includeScope>runtime</includeScope><excludeGroupIds>io.netty</excludeGroupIds><excludeArtifactIds>tidewater-client-core,tidewater-protocol,tidewater-transport</excludeArtifactIds><outputDirectory>${project.build.directory}/lib</outputDirectory></configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
