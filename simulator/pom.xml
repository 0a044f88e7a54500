<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>io.tidewater</groupId><artifactId>tidewater</artifactId><version>0.1.0</version></parent>
  <artifactId>tidewater-simulator</artifactId>
  <description>A whole cluster and its faults from one seed</description>
  <dependencies>
    <dependency><groupId>io.tidewater</groupId><artifactId>tidewater-server</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.tidewater</groupId><artifactId>tidewater-world</artifactId><version>${project.version}</version></dependency>
  </dependencies>
</project>
