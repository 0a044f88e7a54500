<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>io.tidewater</groupId><artifactId>tidewater</artifactId><version>0.5.0</version><relativePath>../..</relativePath></parent>
  <artifactId>tidewater-model</artifactId>
  <description>What the manual says of a job, as a program, and scripts to try the product against it</description>
  <!-- It depends on no other module, so that it cannot share a mistake with the product. -->
</project>
