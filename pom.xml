<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>io.tidewater</groupId>
  <artifactId>tidewater</artifactId>
  <version>0.2.0</version>
  <packaging>pom</packaging>
  <description>A job queue on a replicated disk log</description>
  <licenses><license><name>Apache-2.0</name><url>https://www.apache.org/licenses/LICENSE-2.0</url></license></licenses>

  <modules>
    <module>common/protocol</module>
    <module>common/transport</module>
    <module>client</module>
    <module>client/shaded</module>
    <module>common/platform</module>
    <module>common/cron</module>
    <module>rigs/world</module>
    <module>log-tier/consensus</module>
    <module>log-tier/log</module>
    <module>log-tier/relay</module>
    <module>dispatch-tier/dispatch</module>
    <module>node/control</module>
    <module>node/gateway</module>
    <module>node/server</module>
    <module>rigs/simulator</module>
    <module>rigs/bench</module>
    <module>rigs/chaos</module>
    <module>node/cli</module>
    <module>embedded</module>
    <module>examples</module>
    <module>rigs/acceptance</module>
  </modules>

  <properties>
    <maven.compiler.release>25</maven.compiler.release>
    <project.build.sourceEncoding>UTF-8</project.build.sourceEncoding>
    <argLine>--enable-native-access=ALL-UNNAMED --add-exports=java.base/jdk.internal.misc=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow</argLine>
    <javac.export>-J--add-exports=jdk.compiler/com.sun.tools.javac</javac.export>
    <javac.open>-J--add-opens=jdk.compiler/com.sun.tools.javac</javac.open>
  </properties>

  <dependencyManagement>
    <dependencies>
      <dependency><groupId>io.netty</groupId><artifactId>netty-bom</artifactId><version>4.2.21.Final</version><type>pom</type><scope>import</scope></dependency>
      <dependency><groupId>org.junit</groupId><artifactId>junit-bom</artifactId><version>6.1.3</version><type>pom</type><scope>import</scope></dependency>
      <dependency><groupId>com.dynatrace.hash4j</groupId><artifactId>hash4j</artifactId><version>0.31.0</version></dependency>
      <dependency><groupId>org.agrona</groupId><artifactId>agrona</artifactId><version>2.6.0</version></dependency>
      <dependency><groupId>org.roaringbitmap</groupId><artifactId>RoaringBitmap</artifactId><version>1.6.30</version></dependency>
      <dependency><groupId>info.picocli</groupId><artifactId>picocli</artifactId><version>4.7.7</version></dependency>
      <dependency><groupId>tools.jackson.core</groupId><artifactId>jackson-databind</artifactId><version>3.3.0</version></dependency>
      <dependency><groupId>org.hdrhistogram</groupId><artifactId>HdrHistogram</artifactId><version>2.2.2</version></dependency>
      <dependency><groupId>org.rocksdb</groupId><artifactId>rocksdbjni</artifactId><version>11.8.1</version></dependency>
      <dependency><groupId>org.jctools</groupId><artifactId>jctools-core</artifactId><version>4.0.7</version></dependency>
      <dependency><groupId>org.slf4j</groupId><artifactId>slf4j-api</artifactId><version>2.0.20</version></dependency>
      <dependency><groupId>org.slf4j</groupId><artifactId>slf4j-simple</artifactId><version>2.0.20</version></dependency>
      <dependency><groupId>io.prometheus</groupId><artifactId>prometheus-metrics-core</artifactId><version>1.10.0</version></dependency>
      <dependency><groupId>io.prometheus</groupId><artifactId>prometheus-metrics-exposition-textformats</artifactId><version>1.10.0</version></dependency>
    </dependencies>
  </dependencyManagement>

  <dependencies>
    <dependency><groupId>org.jspecify</groupId><artifactId>jspecify</artifactId><version>1.0.1</version></dependency>
    <dependency><groupId>org.junit.jupiter</groupId><artifactId>junit-jupiter</artifactId><scope>test</scope></dependency>
    <dependency><groupId>org.assertj</groupId><artifactId>assertj-core</artifactId><version>3.27.7</version><scope>test</scope></dependency>
  </dependencies>

  <build>
    <pluginManagement>
      <plugins>
        <!-- What an application depends on carries its own Netty, whichever version the application has. -->
        <plugin>
          <artifactId>maven-shade-plugin</artifactId>
          <version>3.6.2</version>
          <executions><execution><goals><goal>shade</goal></goals></execution></executions>
          <configuration>
            <promoteTransitiveDependencies>true</promoteTransitiveDependencies>
            <relocations>
              <relocation><pattern>io.netty</pattern><shadedPattern>io.tidewater.shaded.io.netty</shadedPattern></relocation>
              <relocation><pattern>META-INF/native/libnetty</pattern><shadedPattern>META-INF/native/libio_tidewater_shaded_netty</shadedPattern><rawString>true</rawString></relocation>
            </relocations>
            <filters>
              <filter><artifact>io.netty:*</artifact><excludes><exclude>META-INF/*.*</exclude><exclude>META-INF/native-image/**</exclude><exclude>META-INF/services/**</exclude><exclude>**/module-info.class</exclude></excludes></filter>
            </filters>
          </configuration>
        </plugin>
      </plugins>
    </pluginManagement>
    <plugins>
      <plugin>
        <artifactId>maven-toolchains-plugin</artifactId>
        <version>3.3.0</version>
        <configuration><version>[25,)</version></configuration>
        <executions><execution><goals><goal>select-jdk-toolchain</goal></goals></execution></executions>
      </plugin>
      <plugin><artifactId>maven-resources-plugin</artifactId><version>3.5.0</version></plugin>
      <plugin><artifactId>maven-compiler-plugin</artifactId><version>3.16.0</version></plugin>
      <plugin><artifactId>maven-surefire-plugin</artifactId><version>3.6.1</version><configuration><forkCount>0.125C</forkCount></configuration></plugin>
      <plugin><artifactId>maven-jar-plugin</artifactId><version>3.5.1</version></plugin>
    </plugins>
  </build>

  <profiles>
    <!-- -Dquick leaves out static analysis, for the launcher and for fast edits. -->
    <profile>
      <id>analysis</id>
      <activation><property><name>!quick</name></property></activation>
      <build>
        <plugins>
          <plugin>
            <artifactId>maven-compiler-plugin</artifactId>
            <configuration>
              <fork>true</fork>
              <compilerArgs>
                <!-- The manifest of cron-utils names a jar that is not there, hence -path. -->
                <arg>-Xlint:all,-processing,-serial,-classfile,-path</arg>
                <arg>-Werror</arg>
                <arg>-XDcompilePolicy=simple</arg>
                <arg>--should-stop=ifError=FLOW</arg>
                <!-- Messages are records that carry payloads as arrays, and are never compared. -->
                <arg>-Xplugin:ErrorProne -Xep:ArrayRecordComponent:OFF -Xep:NullAway:ERROR -XepOpt:NullAway:OnlyNullMarked -XepOpt:NullAway:JSpecifyMode=true</arg>
                <arg>${javac.export}.api=ALL-UNNAMED</arg>
                <arg>${javac.export}.file=ALL-UNNAMED</arg>
                <arg>${javac.export}.main=ALL-UNNAMED</arg>
                <arg>${javac.export}.model=ALL-UNNAMED</arg>
                <arg>${javac.export}.parser=ALL-UNNAMED</arg>
                <arg>${javac.export}.processing=ALL-UNNAMED</arg>
                <arg>${javac.export}.tree=ALL-UNNAMED</arg>
                <arg>${javac.export}.util=ALL-UNNAMED</arg>
                <arg>${javac.open}.code=ALL-UNNAMED</arg>
                <arg>${javac.open}.comp=ALL-UNNAMED</arg>
              </compilerArgs>
              <annotationProcessorPaths>
                <path><groupId>com.google.errorprone</groupId><artifactId>error_prone_core</artifactId><version>2.53.0</version></path>
                <path><groupId>com.uber.nullaway</groupId><artifactId>nullaway</artifactId><version>0.14.4</version></path>
              </annotationProcessorPaths>
            </configuration>
          </plugin>
        </plugins>
      </build>
    </profile>
    <!-- The formatter runs in Maven's own JVM, which must be able to parse Java 25. -->
    <profile>
      <id>format</id>
      <activation><jdk>[25,)</jdk></activation>
      <build>
        <plugins>
          <plugin>
            <groupId>com.diffplug.spotless</groupId>
            <artifactId>spotless-maven-plugin</artifactId>
            <version>3.11.0</version>
            <configuration><java><googleJavaFormat><version>2.0.0</version></googleJavaFormat></java></configuration>
            <executions><execution><goals><goal>check</goal></goals></execution></executions>
          </plugin>
        </plugins>
      </build>
    </profile>
    <!-- -Prelease adds a jar of sources and one of Javadoc to each module. -->
    <profile>
      <id>release</id>
      <build>
        <plugins>
          <plugin>
            <artifactId>maven-source-plugin</artifactId>
            <version>3.3.1</version>
            <executions><execution><goals><goal>jar-no-fork</goal></goals></execution></executions>
          </plugin>
          <plugin>
            <artifactId>maven-javadoc-plugin</artifactId>
            <version>3.12.0</version>
            <configuration><doclint>all,-missing</doclint></configuration>
            <executions><execution><goals><goal>jar</goal></goals></execution></executions>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
