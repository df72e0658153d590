#!/usr/bin/env bash
# Measures the monitor and the leader's placement on one machine. Each CASE gets a new cluster, and prints one line.
# quorate, quorate-verify and jq must be in PATH. The clusters' files are under TMPDIR.
#
#   healthy                                     no fault for DURATION seconds (default 30)
#   stalls                                      pauses of 20 to 100 ms that move between the replicas, one a second
#   pause, kill, delay, slow-disk, bandwidth    one replica has that fault for 3 s
#   swinging                                    one replica's lag swings every 1 to 10 s for DURATION seconds
#   leader-link                                 the leader's link is 50 ms slower
#   leader-cpu                                  the leader shares one CPU with BUSY_LOOPS busy loops (default 8)
#   switchover                                  five switchovers, each followed by one write of the command line
#
# RATE is in writes per second. POLICY is the monitor_policy, ROUTERS the number of routers (default 4), CONNECTIONS that
# of clients (default 8000), and BASE_PORT the first of 500 free ports.
set -euo pipefail
(($# > 0)) || { echo "usage: $0 CASE=RATE..." >&2; exit 2; }
script_directory=$(dirname "$0")
duration=${DURATION:-30} base_port=${BASE_PORT:-25000}
cluster_flags=(--routers "${ROUTERS:-4}" --set log_retention=256MiB --set "monitor_policy=${POLICY:-predictive}")
export QUORATE_ADDR=127.0.0.1:$base_port
work_directory=$(mktemp -d)
result_file=$work_directory/result.json

stop_jobs() {
  jobs -pr | xargs -r kill
  wait
  rm -rf "$work_directory/cluster"
}
trap 'stop_jobs; rm -rf "$work_directory"' EXIT

# print_result FILTER [JQ_ARGUMENT...]: FILTER is defined in monitor.jq.
print_result() { jq -r -L "$script_directory" "${@:2}" "include \"monitor\"; $1" "$result_file"; }

# run_scenario FILTER SCENARIO_ARGUMENT...
run_scenario() {
  quorate-verify scenario "${@:2}" "${load_flags[@]}" "${cluster_flags[@]}" --output "$work_directory/timeline.svg" >"$result_file"
  print_result "$1"
}

# run_replica_fault FAULT [SCENARIO_ARGUMENT...]. The healthy phase outlasts the monitor's memory of the preload.
run_replica_fault() {
  run_scenario format_replica_fault slow-replica --fault "$@" --healthy-duration 10s --fault-duration 3s --recovery-duration 7s
}

start_cluster() {
  quorate dev --dir "$work_directory/cluster" --base-port "$base_port" --no-proxy "${cluster_flags[@]}" >"$work_directory/dev.log" 2>&1 &
  until [[ -e $work_directory/cluster/cluster.json ]]; do
    kill -0 $! || { cat "$work_directory/dev.log" >&2; exit 1; }
    sleep 0.1
  done
  quorate bench preload --dir "$work_directory/cluster" --keys 50000 --quiet >/dev/null
}

run_load() { quorate bench --dir "$work_directory/cluster" "${load_flags[@]}" "$@" >"$result_file"; }

get_status() { quorate status --json | jq -r "$1" || true; }

# get_cpu_ticks PID
get_cpu_ticks() { awk '{ print $14 + $15 }' "/proc/$1/stat"; }

run_stalls() {
  local replicas faults=() second start_micros
  start_cluster
  mapfile -t replicas < <(printf '%s\n' {a,b,c}{1,2,3} | grep -vx "$(get_status .leader)")
  for ((second = 1; second < duration; second++)); do
    faults+=(--fault "pause ${replicas[second * 3 % 8]}@${second}s+$((20 + second * 37 % 81))ms")
  done
  start_micros=$((${EPOCHREALTIME/./} + 2000000))
  run_load --duration "${duration}s" "${faults[@]}"
  print_result "format_stalls($(get_status "[.events[]? | select(.scope == \"strict\" and .degraded and .unix_micros > $start_micros)] | length"))"
}

run_leader_cpu() {
  local leader epoch pid load_pid cpu ticks=() start_time loop
  start_cluster
  leader=$(get_status .leader)
  epoch=$(get_status .epoch)
  pid=$(jq --arg name "$leader" '.nodes[] | select(.name == $name).pid' "$work_directory/cluster/cluster.json")
  cpu=$(taskset -pc $$ | grep -oE '[0-9]+$')
  run_load --duration 14s &
  load_pid=$!
  sleep 4
  ticks+=("$(get_cpu_ticks "$pid")")
  sleep 2
  ticks+=("$(get_cpu_ticks "$pid")")
  start_time=$EPOCHREALTIME
  for ((loop = 0; loop < ${BUSY_LOOPS:-8}; loop++)); do
    taskset -c "$cpu" timeout 10 sh -c 'while :; do :; done' &
  done
  taskset -apc "$cpu" "$pid" >/dev/null
  sleep 2
  ticks+=("$(get_cpu_ticks "$pid")")
  wait "$load_pid"
  local serving_time seconds=null
  serving_time=$(grep -h 'accepting writes' "$work_directory"/cluster/*.log | grep -oP "^time=\K\S+(?=.* epoch=$((epoch + 1))\b)" || true)
  [[ -z $serving_time ]] || seconds="$(date -d "$serving_time" +%s.%N) - $start_time"
  print_result "format_leader_cpu($seconds; $((ticks[2] - ticks[1])) / $((ticks[1] - ticks[0])))"
}

run_switchovers() {
  local node load_pid strict_count=0
  start_cluster
  run_load --duration 12s &
  load_pid=$!
  sleep 2
  for node in b1 c2 a2 b3 c1; do
    sleep 1.7
    quorate switchover "$node" >/dev/null
    [[ $(quorate put events "first-write-$node" 1 --scope strict --json | jq .degraded) != false ]] || ((++strict_count))
  done
  wait "$load_pid"
  print_result "format_switchovers($strict_count)"
}

for argument in "$@"; do
  [[ $argument =~ ^([a-z-]+)=([0-9]+)$ ]] || { echo "expected CASE=RATE, such as pause=90000: $argument" >&2; exit 2; }
  name=${BASH_REMATCH[1]}
  load_flags=(--rate "${BASH_REMATCH[2]}" --connections "${CONNECTIONS:-8000}" --keys 50000 --quiet --json)
  printf '%s ' "$argument"
  case $name in
  healthy) run_scenario format_healthy healthy --no-proxy --healthy-duration 1s --fault-duration "$((duration - 1))s" --recovery-duration 0s ;;
  stalls) run_stalls ;;
  pause | kill) run_replica_fault "$name replica" --no-proxy ;;
  slow-disk) run_replica_fault "slow-disk replica 50ms" --no-proxy ;;
  delay) run_replica_fault "delay replica 50ms" ;;
  bandwidth) run_replica_fault "bandwidth replica 1MB" ;;
  swinging) run_scenario format_swinging swinging-lag --fault-duration "${duration}s" --recovery-duration 17s --seed "$RANDOM" ;;
  leader-link) run_scenario format_leader_link slow-replica --fault "delay leader 50ms" --fault-duration 8s --recovery-duration 1s ;;
  leader-cpu) run_leader_cpu ;;
  switchover) run_switchovers ;;
  *) echo "unknown CASE: $name" >&2; exit 2 ;;
  esac
  stop_jobs
done
