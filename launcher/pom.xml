<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>com.dinvale.modelpool</groupId>
    <artifactId>modelpool</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>modelpool-launcher</artifactId>
  <description>Local clusters: processes, ports and network namespaces</description>
  <dependencies>
    <dependency>
      <groupId>com.dinvale.modelpool</groupId>
      <artifactId>modelpool-artifact</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.dinvale.modelpool</groupId>
      <artifactId>modelpool-client</artifactId>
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
