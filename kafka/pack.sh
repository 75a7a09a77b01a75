#!/usr/bin/env bash
# Builds the Kafka Connect plugin into the folder that it is given, which then belongs under a worker's plugin.path.
set -euo pipefail
mkdir -p "$1"
plugin=$(cd "$1" && pwd)
cd "$(dirname "$0")/.."

JAVA_HOME=$(bin/find-jdk)
export JAVA_HOME
version=$(bin/tidewater --version | cut -d ' ' -f 2)
./mvnw -q -B -Dquick -DskipTests --projects kafka --also-make package >&2
cp kafka/target/libraries/*.jar LICENSE "$plugin"
for module in core client kafka; do
  cp "$module/target/tidewater-$module-$version.jar" "$plugin"
done
