#!/bin/bash
# Builds Tidewater, fetches the peers' jars and compiles the driver against both.
. "$(dirname "$0")/common.sh"

"$ROOT/../../tidewater" --version >/dev/null
[ "$ROOT/target/lib" -nt "$ROOT/pom.xml" ] || (cd "$ROOT" && rm -rf target/lib && mvn -q -B dependency:copy-dependencies)
"$JAVA_HOME/bin/javac" -proc:none -nowarn -d "$ROOT/target/classes" -cp "$(tidewater_jars):$ROOT/target/lib/*" "$ROOT"/src/main/java/peers/*.java
