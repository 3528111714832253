<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>com.dinvale.modelpool</groupId>
    <artifactId>modelpool</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>modelpool-core</artifactId>
  <description>State machines without I/O, threads or real clocks</description>
  <dependencies>
    <dependency>
      <groupId>com.dinvale.modelpool</groupId>
      <artifactId>modelpool-api</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.dinvale.modelpool</groupId>
      <artifactId>modelpool-testing</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <!-- These tests run in virtual time, so they do not disturb each other. -->
          <forkCount>${modelpool.testForks}</forkCount>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
