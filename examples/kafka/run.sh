#!/usr/bin/env bash
# From a checkout, starts Tidewater, a Kafka broker and a Connect worker on loopback, and takes a topic into a table.
# Usage: run.sh [--keep]. With --keep, all runs on until Ctrl-C. It uses 16 ports from PORT, and leaves nothing behind.
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)
root=$here/../..
port=${PORT:-7500}
http=127.0.0.1:$((port + 1)) broker=127.0.0.1:$((port + 13)) controller=127.0.0.1:$((port + 14)) worker=127.0.0.1:$((port + 15))
dir=$(mktemp -d)

finish() {
  (($? == 0)) || tail -n 20 "$dir"/*.log 2>/dev/null || true
  exec 2>/dev/null
  jobs -p | xargs kill -9 || true
  "$root/bin/tidewater" down --dir "$dir/tidewater" >/dev/null || true
  rm -rf "$dir"
}
trap finish EXIT

"$root/kafka/pack.sh" "$dir/plugins/tidewater"
"$root/bin/tidewater" up --dir "$dir/tidewater" --port "$port" --set node.memory=2GiB >"$dir/up.log"
kafka=("$("$root/bin/find-jdk")/bin/java" -Xmx1g -Dorg.slf4j.simpleLogger.defaultLogLevel=error -cp "$root/kafka/runtime/target/lib/*")

echo "Starting Kafka at $broker and Connect at http://$worker."
cat "$here/broker.properties" - >"$dir/broker.properties" <<END
listeners=PLAINTEXT://$broker,CONTROLLER://$controller
controller.quorum.voters=1@$controller
log.dirs=$dir/kafka
END
cat "$here/worker.properties" - >"$dir/worker.properties" <<END
bootstrap.servers=$broker
listeners=http://$worker
plugin.path=$dir/plugins
END
"${kafka[@]}" kafka.tools.StorageTool format --cluster-id tidewater-example-0001 --config "$dir/broker.properties" >"$dir/broker.log"
"${kafka[@]}" kafka.Kafka "$dir/broker.properties" >>"$dir/broker.log" 2>&1 &
"${kafka[@]}" org.apache.kafka.connect.cli.ConnectDistributed "$dir/worker.properties" >"$dir/worker.log" 2>&1 &

for meter in $(seq 1000); do
  echo "{\"meter_id\": $meter, \"ts\": 1799143200000, \"energy_wh\": 420, \"tags\": {\"phase\": 2}}"
done | "${kafka[@]}" org.apache.kafka.tools.ConsoleProducer --bootstrap-server "$broker" --topic readings

curl -fs --retry 60 --retry-all-errors --retry-delay 1 -o /dev/null -X PUT -H 'Content-Type: application/json' \
  "http://$worker/connectors/readings/config" -d '{
    "connector.class": "io.tidewater.kafka.TidewaterSinkConnector",
    "topics": "readings",
    "value.converter": "io.tidewater.kafka.ExactJsonConverter",
    "value.converter.schemas.enable": "false",
    "consumer.override.isolation.level": "read_committed",
    "tidewater.addresses": "127.0.0.1:'$((port + 2))'",
    "tidewater.kafka.bootstrap.servers": "'"$broker"'",
    "tidewater.create.tables": "true",
    "tidewater.unknown.fields": "add",
    "tidewater.epoch.fields": "ts:millis"
  }'

# The table is not there until the sink has made it.
token=$(curl -fs --retry 60 --retry-all-errors --retry-delay 1 \
  "http://$http/v1/tables/readings/kafka-token" -d '{"topic": "readings", "partition": 0, "offset": 999}' | cut -d '"' -f 4)
echo "The last of 1,000 records has the token $token."
"$root/bin/tidewater" sql --url "http://$http" --after "$token" \
  'SELECT count(*) AS readings, sum(energy_wh) AS wh, max(ts) AS ts, max(tags) AS tags FROM readings'
"$root/bin/tidewater" wait "$token" --stage durable --url "http://$http"

if [[ ${1:-} == --keep ]]; then
  echo "Send more JSON to the topic readings, and see it at http://$http. Ctrl-C ends it all."
  wait
fi
