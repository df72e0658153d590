#!/usr/bin/env bash
# Measures what read replicas cost and give. The quorate in PATH is the server and the generator.
#   writes: 9+1 nodes without read replicas, with one, and with 21, three of them paused. As a control for what the two sets of
#           cores share, the last case has none, but runs an unrelated cluster with 18 and the same load on REPLICA_CORES.
#   reads:  STALE reads on 1, 2, 4 and up to READ_REPLICA_COUNT read replicas, each on one core of REPLICA_CORES.
# VOTER_CORES has the voters and the generators, and REPLICA_CORES, a list with commas, the read replicas.
set -euo pipefail
(($# == 2)) || { echo "usage: $0 writes|reads WORK_DIRECTORY" >&2; exit 2; }
mode=$1 directory=$2
[[ ! -e $directory ]] || { echo "WORK_DIRECTORY $directory already exists" >&2; exit 1; }
: "${VOTER_CORES:=0-15}" "${REPLICA_CORES:=$(seq -s, 16 31)}" "${BASE_PORT:=25000}" "${RATE:=20000}" "${DURATION:=30s}"
: "${READ_REPLICA_COUNT:=8}" "${READ_COUNT:=1000000}" "${ROUND_COUNT:=3}"
export QUORATE_ADDR=127.0.0.1:$BASE_PORT

list_field() { jq -r ".nodes[] | select(.role == \"$1\") | .$2" "$directory/cluster.json"; }

# quorate dev gives each node fewer threads in a larger cluster, but the voters must have the same number in both cases.
start_cluster() {
  GOMAXPROCS=${THREAD_COUNT:-6} taskset -c "$VOTER_CORES" quorate dev --dir "$directory" --no-proxy --base-port "$BASE_PORT" \
    --set log_retention=64MiB --set block_cache=32MiB --set write_buffer=32MiB --set row_cache=32MiB "$@" \
    >"$directory.log" 2>&1 &
  cluster_pid=$!
  until grep -q "is ready" "$directory.log"; do
    kill -0 "$cluster_pid"
    sleep 0.2
  done
}

stop_cluster() {
  [[ -z ${cluster_pid:-} ]] || { kill "$cluster_pid" && wait "$cluster_pid"; } || true
  cluster_pid=
  rm -rf "$directory" "$directory.log"
}
trap stop_cluster EXIT

measure_writes() {
  local label=$1
  taskset -c "$VOTER_CORES" quorate bench --dir "$directory" --workload put --keys 100000 --rate "$RATE" \
    --duration "$DURATION" --gateway "$(list_field data client_address | paste -sd,)" --skip-cluster-checks --json --quiet |
    jq -r --arg case "$label" '.summary as $s | "\($case): \($s.writes_per_second)/s, p50 \($s.writes.p50_ms) ms, " +
      "p99 \($s.writes.p99_ms) ms, strict share \($s.first_step_share_outside_faults), " +
      (.shards[0].usage | "steal \(.steal_percent | round)%, cores of the machine \(.busy_cores | round), of the voters " +
        ([.nodes | to_entries[] | select(.key | test("^[abc]")).value.cores * 100 | round / 100] | sort | reverse | join(" ")))'
}

# start_with_read_replicas COUNT
start_with_read_replicas() {
  start_cluster --read-replicas "dr=$1"
  for pid in $(list_field read_replica pid); do taskset -acp "$REPLICA_CORES" "$pid" >/dev/null; done
}

# run_unrelated_cluster runs in a subshell. It creates the file $directory.ready when its load starts.
run_unrelated_cluster() {
  local ready_file=$directory.ready
  directory=$directory-unrelated VOTER_CORES=$REPLICA_CORES BASE_PORT=$((BASE_PORT + 500))
  QUORATE_ADDR=127.0.0.1:$BASE_PORT cluster_pid=
  trap stop_cluster EXIT
  start_cluster --groups a=1 --no-witness --read-replicas dr=18
  touch "$ready_file"
  measure_writes "  the unrelated cluster"
}

run_writes() {
  start_cluster
  measure_writes "no read replicas"
  stop_cluster
  start_with_read_replicas 1
  measure_writes "1 read replica"
  stop_cluster
  start_with_read_replicas 21
  # The root of the group's feed is among the paused ones.
  local paused
  paused=$(quorate status --json |
    jq -r '[.nodes[] | select(.read_replica)] | sort_by(.source // "dr" | startswith("dr")) | .[:3] | map(.name) | .[]')
  (sleep 4 && for name in $paused; do quorate fault --dir "$directory" pause "$name" >/dev/null; done) &
  measure_writes "21 read replicas, 3 paused"
  stop_cluster
  start_cluster
  (run_unrelated_cluster) &
  until rm "$directory.ready" 2>/dev/null; do kill -0 $! && sleep 0.1 || exit 1; done
  measure_writes "no read replicas, beside an unrelated cluster"
  wait $!
  stop_cluster
}

read_cpu_ticks() { awk '{ total += $14 + $15 } END { print total }' "${@/#//proc/}"; }

run_reads() {
  command -v redis-benchmark >/dev/null || { echo "the reads mode needs redis-benchmark in PATH" >&2; exit 1; }
  start_cluster --groups a=3 --no-witness --read-replicas "dr=$READ_REPLICA_COUNT"
  jq -nc 'range(50000) | {key: ("000000000000\(.)" | .[-12:]), value: {id: ., notes: ("cargo \(.) " * 20)}}' |
    quorate import - --table bookings >/dev/null
  mapfile -t pids < <(list_field read_replica pid)
  mapfile -t addresses < <(list_field read_replica client_address)
  mapfile -t voter_stats < <(list_field data pid | sed 's,$,/stat,')
  IFS=, read -ra cores <<<"$REPLICA_CORES"
  for i in "${!pids[@]}"; do taskset -acp "${cores[i % ${#cores[@]}]}" "${pids[i]}" >/dev/null; done
  for ((count = 1; count <= READ_REPLICA_COUNT; count *= 2)); do
    local stats=("${pids[@]/%//stat}") generators=() start_micros=${EPOCHREALTIME/./}
    local start_ticks start_voter_ticks
    start_ticks=$(read_cpu_ticks "${stats[@]::count}") start_voter_ticks=$(read_cpu_ticks "${voter_stats[@]}")
    for address in "${addresses[@]::count}"; do
      taskset -c "$VOTER_CORES" redis-benchmark -p "${address##*:}" -c 50 -P 16 -r 50000 -n "$READ_COUNT" -q \
        GET bookings __rand_int__ STALE 1000 >/dev/null 2>&1 &
      generators+=($!)
    done
    wait "${generators[@]}"
    local micros=$((${EPOCHREALTIME/./} - start_micros)) total=$((count * READ_COUNT))
    echo "$count read replicas: $((total * 1000000 / micros)) reads/s," \
      "$((total * 100 / ($(read_cpu_ticks "${stats[@]::count}") - start_ticks))) per CPU second;" \
      "the voters used $((($(read_cpu_ticks "${voter_stats[@]}") - start_voter_ticks) * 1000000 / micros))% of a core"
  done
  stop_cluster
}

for ((round = 0; round < ROUND_COUNT; round++)); do "run_$mode"; done
