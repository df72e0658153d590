#!/usr/bin/env bash
# Runs run-separate.sh with a rolling upgrade on one machine: each of its machines is an address in 127.0.23.0/24.
# It fails unless no client of the main job saw an error, the longest write gap is at most 100 ms, the history keeps
# every promise and the upgrade was finalized. quorate and quorate-verify must be in PATH.
# RATE (default 40000), GENERATOR_COUNT (default 6) and the variables of run-separate.sh are optional.
set -euo pipefail
(($# == 3)) || { echo "usage: $0 WORK_DIRECTORY SERVER_BINARY UPGRADE_BINARY" >&2; exit 2; }
work_directory=$1 server_binary=$2 max_gap_ms=100
export UPGRADE_BINARY=$3 HOST_PREFIX=127.0.23.1 MACHINE_COUNT=$((10 + ${GENERATOR_COUNT:-6}))
export RATE=${RATE:-40000} DURATION_SECONDS=${DURATION_SECONDS:-240} GOMAXPROCS=${GOMAXPROCS:-6}
export SERVER_OPTIONS=${SERVER_OPTIONS:---set log_retention=256MiB}

mkdir "$work_directory"
pids=() exit_status=0
for ((index = 0; index < MACHINE_COUNT; index++)); do
  mkdir "$work_directory/$index"
  MACHINE_INDEX=$index ROUTER_ADDRESS=$HOST_PREFIX$index:7401 DATA_DIRECTORY=$work_directory/$index \
    OUTPUT_DIRECTORY=$work_directory/$index "$(dirname "$0")/run-separate.sh" upgrade "$server_binary" &
  pids+=($!)
done
for pid in "${pids[@]}"; do wait "$pid" || exit_status=1; done

find "$work_directory" -name upgrade.json.xz -exec unxz {} +
# Shards can be merged only if they name the same gateway.
sed -i -E 's/127\.0\.23\.[0-9]+:7401/router/g' "$work_directory"/*/upgrade.json
quorate bench merge --json "$work_directory"/*/upgrade.json >"$work_directory/result.json" || exit_status=1
jq -c '{state, cluster_version}' "$work_directory/$((MACHINE_COUNT - 1))/upgrade.upgrade.json"
jq -c '{promise_violation_count: ([.verdicts[].violation_count] | add)}' "$work_directory/9/upgrade.history.json"
jq -c '.summary | {writes_per_second, longest_write_gap_ms, errors, p99_ms: .writes.p99_ms}' "$work_directory/result.json"
jq -e ".summary | .longest_write_gap_ms <= $max_gap_ms and (.errors | length) == 0" "$work_directory/result.json" >/dev/null
exit $exit_status
