<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>io.tidewater</groupId><artifactId>tidewater</artifactId><version>0.1.0</version></parent>
  <artifactId>tidewater-embedded</artifactId>
  <description>A real one-node cluster inside an application's tests</description>
  <!-- Its tests run as a user's would, with no JVM flags. -->
  <properties><argLine></argLine></properties>
  <dependencies>
    <dependency><groupId>io.tidewater</groupId><artifactId>tidewater-server</artifactId><version>${project.version}</version></dependency>
  </dependencies>
</project>
