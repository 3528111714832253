<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>com.dinvale.modelpool</groupId>
    <artifactId>modelpool</artifactId>
    <version>0.3.0</version>
  </parent>
  <artifactId>modelpool-worker</artifactId>
  <description>The worker role</description>
  <dependencies>
    <dependency>
      <groupId>com.dinvale.modelpool</groupId>
      <artifactId>modelpool-core</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.dinvale.modelpool</groupId>
      <artifactId>modelpool-transport</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.dinvale.modelpool</groupId>
      <artifactId>modelpool-artifact</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.dinvale.modelpool</groupId>
      <artifactId>modelpool-runtime</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
