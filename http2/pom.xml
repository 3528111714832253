<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>com.dinvale.modelpool</groupId>
    <artifactId>modelpool</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>modelpool-http2</artifactId>
  <description>HTTP/2 framing and flow control, for the servers and the Java client</description>
  <dependencies>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-codec-http2</artifactId>
    </dependency>
  </dependencies>
</project>
