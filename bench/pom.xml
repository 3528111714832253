<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>com.dinvale.modelpool</groupId>
    <artifactId>modelpool</artifactId>
    <version>0.3.0</version>
  </parent>
  <artifactId>modelpool-bench</artifactId>
  <description>Load generator, faults, history checker and reports</description>
  <dependencies>
    <dependency>
      <groupId>com.dinvale.modelpool</groupId>
      <artifactId>modelpool-core</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.dinvale.modelpool</groupId>
      <artifactId>modelpool-client</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.dinvale.modelpool</groupId>
      <artifactId>modelpool-launcher</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-codec-http2</artifactId>
    </dependency>
    <dependency>
      <groupId>org.hdrhistogram</groupId>
      <artifactId>HdrHistogram</artifactId>
      <version>2.2.2</version>
    </dependency>
  </dependencies>
</project>
