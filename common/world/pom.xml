<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>io.tidewater</groupId><artifactId>tidewater</artifactId><version>0.5.0</version><relativePath>../..</relativePath></parent>
  <artifactId>tidewater-world</artifactId>
  <description>A seeded, in-memory platform for a node's warm-up, tests and the simulator</description>
  <dependencies>
    <dependency><groupId>io.tidewater</groupId><artifactId>tidewater-platform</artifactId><version>${project.version}</version></dependency>
  </dependencies>
</project>
