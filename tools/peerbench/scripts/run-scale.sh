#!/usr/bin/env bash
# Measures each CASE on a new cluster on this machine. The quorate in PATH is the server and the generator.
#   idle      the leader's CPU time with 200 routers, each with an idle connection of each of 20 users
#   catalog   the longest write gap at a new table and at a switchover, with 1,000 tables, and 1,000 users on two routers
#   recover   the time from the loss of all voters to a write in a group of three read replicas, with 1 million rows
#   distance  the latency of group_strict with 30 ms between the groups, with and without trust_clocks
set -euo pipefail
(($# >= 2)) || { echo "usage: $0 WORK_DIRECTORY CASE..." >&2; exit 2; }
directory=$1
shift
[[ ! -e $directory ]] || { echo "WORK_DIRECTORY $directory already exists" >&2; exit 1; }
: "${BASE_PORT:=25000}"
cluster=$directory/cluster

stop_processes() {
  kill $(jobs -p) 2>/dev/null || true
  wait
  rm -rf "$directory"
}

start_cluster() {
  mkdir "$directory"
  quorate dev --dir "$cluster" --base-port "$BASE_PORT" --set log_retention=256MiB "$@" >"$directory/cluster.log" 2>&1 &
  cluster_pid=$!
  until grep -qs "is ready" "$directory/cluster.log"; do
    kill -0 "$cluster_pid"
    sleep 0.2
  done
  export QUORATE_ADDR=127.0.0.1:$BASE_PORT
}

# query_nodes JQ_FILTER
query_nodes() { jq -r ".nodes[] | $1" "$cluster/cluster.json"; }
get_leader() { quorate status --json | jq -r .leader; }
offer_load() { quorate bench --workload put --skip-cluster-checks --quiet --json "$@"; }

# connect_users ROUTER_COUNT USER_COUNT: starts the routers, and keeps a connection of each user to each of them open.
connect_users() {
  local port user descriptor reply
  echo password | quorate user create user1 --right '*=admin' >/dev/null
  export QUORATE_USER=user1 QUORATE_PASSWORD=password
  seq 2 "$2" | xargs -P "$(nproc)" -I{} sh -c 'echo password | quorate user create user{} --right "*=write" >/dev/null'
  for port in $(seq $((BASE_PORT + 501)) $((BASE_PORT + 500 + $1))); do
    GOMAXPROCS=2 quorate router --listen "127.0.0.1:$port" 2>"$directory/router$port.log" &
    until grep -qs msg=serving "$directory/router$port.log"; do kill -0 $! && sleep 0.02 || exit 1; done
  done
  for port in $(seq $((BASE_PORT + 501)) $((BASE_PORT + 500 + $1))); do
    for user in $(seq "$2"); do
      exec {descriptor}<>"/dev/tcp/127.0.0.1/$port"
      printf 'AUTH user%s password\r\n' "$user" >&"$descriptor"
      read -ru "$descriptor" reply
      [[ $reply == +OK* ]] || { echo "login of user$user on port $port: $reply" >&2; exit 1; }
    done
  done
}

run_idle() {
  start_cluster --no-proxy --groups a=3
  connect_users 200 20
  sleep 10
  local stat_file start_ticks
  stat_file=/proc/$(query_nodes "select(.name == \"$(get_leader)\").pid")/stat
  for _ in 1 2 3; do
    start_ticks=$(awk '{ print $14 + $15 }' "$stat_file")
    sleep 10
    awk -v start="$start_ticks" -v rate="$(getconf CLK_TCK)" \
      '{ print "idle leader:", ($14 + $15 - start) / rate / 10, "cores" }' "$stat_file"
  done
}

# measure_gap LABEL COMMAND...
measure_gap() {
  (sleep 3 && "${@:2}" >/dev/null) &
  offer_load --gateway "127.0.0.1:$((BASE_PORT + 501)),127.0.0.1:$((BASE_PORT + 502))" --keys 1000 --connections 20 --rate 300 \
    --warmup 1s --duration 5s | jq -r --arg name "$1" \
    '.summary | "\($name): longest write gap \(.longest_write_gap_ms) ms, success rate \(.success_rate)"'
  wait $!
}

run_catalog() {
  start_cluster --no-proxy --groups a=3
  for index in $(seq 1000); do quorate table create "table$index" >/dev/null; done
  connect_users 2 1000
  for round in 1 2 3; do
    measure_gap "no event" true
    measure_gap "a new table" quorate table create "new$round"
    measure_gap "a switchover" quorate switchover "$(query_nodes .name | grep -v -m 1 "$(get_leader)")"
  done
}

run_recover() {
  start_cluster --no-proxy --groups a=3 --no-witness --read-replicas dr=3
  quorate bench preload --dir "$cluster" --keys 1000000 --quiet >/dev/null
  local configuration=$directory/survivors.toml start_time holder token name
  awk -v RS= '/read_replica/ { sub(/read_replica = true\n/, ""); print }' "$cluster/cluster.toml" >"$configuration"
  QUORATE_ADDR=$(query_nodes 'select(.role == "read_replica").client_address' | paste -sd,)
  start_time=$EPOCHREALTIME
  quorate fault --dir "$cluster" kill $(query_nodes .name) >/dev/null
  holder=$(for name in dr1 dr2 dr3; do
    echo "$(quorate recover --from "$cluster/$name" --json | jq -r .position) $name"
  done | sort -V | tail -n 1 | cut -d ' ' -f 2)
  token=$(quorate recover --from "$cluster/$holder" --in-place --config "$configuration" --yes --json | jq -r .join)
  for name in dr1 dr2 dr3; do
    [[ $name == "$holder" ]] || quorate recover --from "$cluster/$name" --join "$token" --yes >/dev/null
    quorate serve --config "$configuration" --node "$name" --data-dir "$cluster/$name" 2>"$directory/$name.log" &
  done
  timeout 120 sh -c 'until quorate put bookings resumed v >/dev/null 2>&1; do sleep 0.1; done'
  jq -nr "\"first write after recover: \(($EPOCHREALTIME - $start_time) * 10 | round / 10) s\""
}

run_distance() {
  for trusts_clocks in true false; do
    start_cluster --group-rtt 30ms --set "trust_clocks=$trusts_clocks"
    for _ in 1 2 3; do
      offer_load --gateway "$(query_nodes "select(.name == \"$(get_leader)\").client_address")" --scope group_strict --keys 1000 \
        --connections 10 --rate 100 --duration 5s | jq -r --arg name "trust_clocks=$trusts_clocks" \
        '.summary | "\($name): p50 \(.writes.p50_ms) ms, p99 \(.writes.p99_ms) ms, first step \(.first_step_share_outside_faults)"'
    done
    stop_processes
  done
}

ulimit -n "$(ulimit -Hn)"
for case_name in "$@"; do
  declare -F "run_$case_name" >/dev/null || { echo "unknown CASE: $case_name" >&2; exit 2; }
  (trap stop_processes EXIT; "run_$case_name")
done
