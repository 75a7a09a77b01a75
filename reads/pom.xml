<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.tidewater</groupId>
    <artifactId>tidewater</artifactId>
    <version>0.6.0</version>
  </parent>
  <artifactId>tidewater-reads</artifactId>
  <description>Short reads, answered from mirrors of recent rows</description>

  <dependencies>
    <dependency>
      <groupId>io.tidewater</groupId>
      <artifactId>tidewater-sql</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
