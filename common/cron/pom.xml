<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>io.tidewater</groupId><artifactId>tidewater</artifactId><version>0.5.0</version><relativePath>../..</relativePath></parent>
  <artifactId>tidewater-cron</artifactId>
  <description>When a schedule ticks</description>
  <dependencies>
    <dependency><groupId>io.tidewater</groupId><artifactId>tidewater-protocol</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>com.cronutils</groupId><artifactId>cron-utils</artifactId><version>9.2.1</version></dependency>
  </dependencies>
</project>
