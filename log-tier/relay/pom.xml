<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>io.tidewater</groupId><artifactId>tidewater</artifactId><version>0.5.0</version><relativePath>../..</relativePath></parent>
  <artifactId>tidewater-relay</artifactId>
  <description>Feeds a shard's jobs to dispatchers</description>
  <dependencies>
    <dependency><groupId>io.tidewater</groupId><artifactId>tidewater-log</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.tidewater</groupId><artifactId>tidewater-world</artifactId><version>${project.version}</version><scope>test</scope></dependency>
  </dependencies>
</project>
