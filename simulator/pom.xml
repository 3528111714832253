<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>com.dinvale.modelpool</groupId>
    <artifactId>modelpool</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>modelpool-simulator</artifactId>
  <description>Deterministic simulation of the core state machines</description>
  <dependencies>
    <dependency>
      <groupId>com.dinvale.modelpool</groupId>
      <artifactId>modelpool-core</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.dinvale.modelpool</groupId>
      <artifactId>modelpool-testing</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
