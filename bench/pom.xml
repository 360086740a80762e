<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.bilbrook</groupId>
    <artifactId>bilbrook</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>bilbrook-bench</artifactId>

  <dependencies>
    <dependency>
      <groupId>org.bilbrook</groupId>
      <artifactId>bilbrook-server</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.bilbrook</groupId>
      <artifactId>bilbrook-transport</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-simple</artifactId>
      <scope>test</scope>
    </dependency>
    <!-- The peer. It bundles an older Agrona, so it is last here and only on the peer's class path. -->
    <dependency>
      <groupId>io.aeron</groupId>
      <artifactId>aeron-all</artifactId>
      <version>${aeron.version}</version>
      <scope>provided</scope>
    </dependency>
  </dependencies>
</project>
