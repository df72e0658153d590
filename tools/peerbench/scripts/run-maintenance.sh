#!/usr/bin/env bash
# Times the maintenance of one large node in a memory control group, beside the booking workload. Each STEP is one of:
# load (alone), restart (after SIGKILL, until the indexes are loaded), rebuild (of a new node), backup, verify and backup_and_verify.
# The first run preloads WORK_DIRECTORY with about 3,200 bytes for each of KEY_COUNT, and later ones reuse it. The new node and
# the backup use OUTPUT_DIRECTORY, which belongs on another device, and are deleted after their step.
# It needs root. The nodes and the generator are the quorate in PATH, and use 100 loopback ports from BASE_PORT.
# Optional: MEMORY_LIMIT_MIB, KEY_COUNT, RATE, CONNECTION_COUNT, LOAD_SECONDS.
set -euo pipefail
(($# >= 2)) || { echo "usage: $0 WORK_DIRECTORY OUTPUT_DIRECTORY [STEP...]" >&2; exit 2; }
work_directory=$1 output_directory=$2 script_directory=$(dirname "$0") base_port=${BASE_PORT:-25000}
shift 2
data_flags=(--keys "${KEY_COUNT:-15600000}" --uuid-keys --steady-rows --quiet)
export QUORATE_ADDR=127.0.0.1:$base_port
mkdir -p "$work_directory" "$output_directory"
trap 'kill $(jobs -p) 2>/dev/null; wait' EXIT

# format_node NAME INDEX
format_node() {
  printf '[[node]]\nname = "%s"\ngroup = "a"\nclient_address = "127.0.0.1:%d"\npeer_address = "127.0.0.1:%d"\nhttp_address = "127.0.0.1:%d"\n' \
    "$1" $((base_port + $2)) $((base_port + 10 + $2)) $((base_port + 20 + $2))
}

# wait_until COMMAND...: retries COMMAND for up to ten minutes.
wait_until() {
  local deadline=$((SECONDS + 600))
  until "$@" >/dev/null 2>&1; do
    ((SECONDS < deadline)) || { echo "timeout: $*" >&2; tail -n 3 "$work_directory"/*.log >&2; return 1; }
    sleep 0.1
  done
}

read_metric() { curl -s "127.0.0.1:$((base_port + 20))/metrics" | awk -v name="$1" '$1 == name { print $2 }'; }
is_warm() { [[ $(read_metric quorate_store_row_filter_bytes) =~ ^[1-9] ]]; }
is_alone() { quorate status --json | jq -e '.nodes | length == 1'; }
is_streaming() { quorate status --json | jq -e --arg name "$1" '.nodes[] | select(.name == $name) | .state == "streaming"'; }

start_source() {
  "$script_directory/limit-memory.sh" "${MEMORY_LIMIT_MIB:-4800}" quorate serve --config "$work_directory/cluster.toml" --node a1 \
    --data-dir "$work_directory/a1" --pprof --set request_id_retention=1m --set log_retention=256MiB >>"$work_directory/a1.log" 2>&1 &
  source_job=$!
}

# measure_step NAME COMMAND...: repeats the load until COMMAND ends. "typical" is the median p99 of the 100 ms intervals meanwhile.
measure_step() {
  local name=$1 times=$work_directory/times results=$work_directory/$1.json step_job
  shift
  { sleep 2 && start_time=$EPOCHREALTIME && "$@" >"$work_directory/$name.log" 2>&1 && echo "[$start_time, $EPOCHREALTIME]" >"$times"; } &
  step_job=$!
  while kill -0 "$step_job" 2>/dev/null; do
    quorate bench "${data_flags[@]}" --skip-preload --cold-key-share 0.1 --connections "${CONNECTION_COUNT:-5000}" --rate "${RATE:-60000}" \
      --duration "${LOAD_SECONDS:-20}s" --warmup 1s --skip-cluster-checks --json || status=1
  done >"$results"
  wait "$step_job" || { tail -n 5 "$work_directory/$name.log" >&2; return 1; }
  jq -rs --arg name "$name" --argjson times "$(<"$times")" '
    def format: if type == "number" then . * 10 | round / 10 else . end;
    [.[] | (.start_time | capture("(?<whole>[^.Z]*)(?<part>[.0-9]*)") | (.whole + "Z" | fromdate) + ("0" + .part | tonumber)) as $start
      | .timeline[] | select($start + .time_s | . >= $times[0] and . < $times[1])] as $intervals
    | ([$intervals[].p99_ms] | sort) as $p99s
    | "\($name): \($times[1] - $times[0] | format) s, typical p99=\($p99s[$p99s | length / 2 | floor] // 0 | format)"
      + " p99 of each run=\([.[].summary.writes.p99_ms | format] | join(",")) failed=\([$intervals[].failed_count] | add // 0)"
      + " steal=\([.[].shards[0].usage.steal_percent] | add / length | format)%"
      + ([.[].summary.errors[]] | unique_by(.prefix) | map(" " + (tojson | .[:200])) | add // "")' "$results"
}

run_load() { measure_step load sleep $((${LOAD_SECONDS:-20} - 2)); }
run_verify() { measure_step verify verify_rows && cat "$work_directory/verify.log"; }
run_backup() { measure_step backup write_backup && cat "$work_directory/backup.log"; }
run_backup_and_verify() { measure_step both write_backup_and_verify && cat "$work_directory/both.log"; }

TIMEFORMAT='  after %0R s'
verify_rows() { time quorate verify 2>&1 | tail -n 1; }

write_backup() {
  { time quorate backup --rate 0 --output "$output_directory/backup" 2>&1 | tail -n 1; } && rm -r "$output_directory/backup"
}

write_backup_and_verify() {
  write_backup &
  verify_rows && wait $!
}

run_restart() {
  pkill -KILL -P "$source_job"
  wait "$source_job" || true
  local start_time=$EPOCHREALTIME
  start_source
  wait_until quorate put events maintenance:probe 1
  echo "first write: $(jq -n "($EPOCHREALTIME - $start_time) * 10 | round / 10") s"
  measure_step restart wait_until is_warm
}

# copy_store NAME: adds the running node NAME, and returns once it has caught up.
copy_store() {
  quorate node add "$1" --config "$work_directory/added.toml" --yes && wait_until is_streaming "$1"
}

# The new node is a read replica, so that no write waits for it.
run_rebuild() {
  local name=b$EPOCHSECONDS target_job
  { format_node a1 0 && format_node "$name" 1 && echo 'read_replica = true'; } >"$work_directory/added.toml"
  quorate serve --config "$work_directory/added.toml" --node "$name" --data-dir "$output_directory/$name" \
    --set "memory=${MEMORY_LIMIT_MIB:-4800}MiB" --set request_id_retention=1m --set log_retention=256MiB >"$work_directory/target.log" 2>&1 &
  target_job=$!
  measure_step rebuild copy_store "$name"
  grep -oP ' bytes=\d+(?= staged_bytes)' "$work_directory/target.log"
  quorate node remove "$name" --yes >/dev/null
  wait_until is_alone
  kill "$target_job" 2>/dev/null || true
  wait "$target_job" || true
  rm -r "${output_directory:?}/$name"
}

format_node a1 0 >"$work_directory/cluster.toml"
start_source
if [[ ! -e $work_directory/preloaded ]]; then
  wait_until quorate init --config "$work_directory/cluster.toml"
  for table in {,random_}{bookings,sailings,events}; do wait_until quorate table create "$table"; done
  quorate bench preload "${data_flags[@]}"
  quorate bench preload "${data_flags[@]}" --incompressible --table-prefix random_
  touch "$work_directory/preloaded"
fi
wait_until is_warm
echo "store: $(read_metric quorate_store_bytes) B, warm after $SECONDS s"
status=0
for step in "$@"; do "run_$step"; done
exit $status
