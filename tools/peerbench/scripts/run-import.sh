#!/usr/bin/env bash
# Imports ROW_COUNT (default 2,000,000) rows of 1 KB into an empty cluster, with the quorate in PATH. It prints the rate,
# the CPU time for each row and the stage times. RANDOM_BYTES (default 300) of each row are random base64.
# IMPORTER_COUNT processes share the rows, with IMPORT_OPTIONS. SERVER_OPTIONS adds arguments to quorate dev.
# With an age RECIPIENT, it also times a plain and an encrypted archiver that catch up with the import.
set -euo pipefail
(($# == 1)) || { echo "usage: $0 WORK_DIRECTORY" >&2; exit 2; }
work_directory=$1 row_count=${ROW_COUNT:-2000000} random_bytes=${RANDOM_BYTES:-300} base_port=${BASE_PORT:-25000}
mkdir "$work_directory"
trap 'kill $(jobs -p) 2>/dev/null; wait; rm -r "$work_directory"' EXIT
export QUORATE_ADDR=127.0.0.1:$base_port

write_rows() {
  head -c $((row_count * random_bytes * 3 / 4)) /dev/urandom | base64 -w "$random_bytes" |
    awk -v prefix="$work_directory/rows-" -v file_count="${IMPORTER_COUNT:-1}" '
      NR == 1 { for (i = 0; length(fields) + length($0) < 980; i++) fields = fields "\"container_type_" i "\":\"40HC\"," }
      { printf "{\"key\":\"%s\",\"value\":{%s\"remarks\":\"%s\"}}\n", substr($0, 1, 16), fields, $0 > (prefix NR % file_count) }'
}

# Prints the CPU seconds of each node, in the order of cluster.json.
list_node_seconds() {
  jq -r '.nodes[].pid' "$work_directory/cluster/cluster.json" | while read -r pid; do
    awk '{ printf "%.2f ", ($14 + $15) / 100 }' "/proc/$pid/stat"
  done
}

# start_archiver NAME [FLAG...]: sets archiver_pid.
start_archiver() {
  quorate archive --output "$work_directory/$1" "${@:2}" 2>>"$work_directory/archiver.log" &
  archiver_pid=$!
}

measure_bytes() { du -sb "$1" 2>/dev/null | cut -f1; }

# time_archiver NAME [FLAG...]: the archiver has caught up once a second adds less than 1 MB.
time_archiver() {
  local start_time=$EPOCHREALTIME previous=-1000000 current
  start_archiver "$@"
  while current=$(measure_bytes "$work_directory/$1") && ((current - previous >= 1000000)); do
    previous=$current
    sleep 1
  done
  find "$work_directory/$1" -type f -size +1M -printf '%T@\n' | sort -n | tail -1 |
    awk -v name="$1" -v start="$start_time" -v bytes="$current" -v ticks="$(awk '{ print $14 + $15 }' "/proc/$archiver_pid/stat")" \
      '{ printf "%s archiver: %.0f MB at %.0f MB/s, with %.1f s of CPU\n", name, bytes / 1e6, bytes / 1e6 / ($1 - start), ticks / 100 }'
  kill "$archiver_pid"
}

write_rows
quorate dev --dir "$work_directory/cluster" --base-port "$base_port" --no-proxy ${SERVER_OPTIONS:-} >"$work_directory/dev.log" 2>&1 &
until [[ -e $work_directory/cluster/cluster.json ]]; do
  kill -0 $!
  sleep 0.2
done
if [[ -n ${RECIPIENT:-} ]]; then
  # An archive starts at the log's present end.
  timeout 2 quorate archive --output "$work_directory/plain" 2>/dev/null || true
  timeout 2 quorate archive --output "$work_directory/encrypted" --encrypt-to "$RECIPIENT" 2>/dev/null || true
fi

node_seconds=$(list_node_seconds)
TIMEFORMAT='%R %U %S'
import_times=$({ time (for file in "$work_directory"/rows-*; do
  quorate import "$file" --table bookings --json ${IMPORT_OPTIONS:-} >>"$work_directory/results.json" 2>&1 &
done; wait); } 2>&1)
jq -sce --argjson expected "$row_count" 'select(map(.row_count) | add == $expected) | map(.row_count_by_rule)' "$work_directory/results.json"
echo "$import_times $node_seconds $(list_node_seconds)" | awk -v rows="$row_count" '{
  printf "%.0f rows/s; CPU microseconds for each row: importer %.1f, nodes", rows / $1, ($2 + $3) / rows * 1e6
  for (i = 4; i < 4 + (NF - 3) / 2; i++) printf " %.1f", ($(i + (NF - 3) / 2) - $i) / rows * 1e6
  print ""
}'
curl -s "127.0.0.1:$((base_port + 100))/metrics" | awk -F '[" ]' '
  /^quorate_write_stage_seconds_sum/ { sums[$2] = $NF } /^quorate_write_seconds_count/ { count = $NF }
  END { printf "mean ms of a transaction:"; for (stage in sums) if (count) printf " %s %.1f", stage, 1000 * sums[stage] / count; print "" }'
if [[ -n ${RECIPIENT:-} ]]; then
  time_archiver plain
  time_archiver encrypted --encrypt-to "$RECIPIENT"
fi
