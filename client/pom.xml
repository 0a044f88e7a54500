<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>io.tidewater</groupId><artifactId>tidewater</artifactId><version>0.5.0</version></parent>
  <artifactId>tidewater-client-core</artifactId>
  <description>The Java client on plain Netty, for Tidewater's own programs. Applications use tidewater-client</description>
  <properties><maven.compiler.release>17</maven.compiler.release></properties>
  <dependencies>
    <dependency><groupId>io.tidewater</groupId><artifactId>tidewater-transport</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>at.yawk.lz4</groupId><artifactId>lz4-java</artifactId><version>1.14.1</version></dependency>
  </dependencies>
</project>
