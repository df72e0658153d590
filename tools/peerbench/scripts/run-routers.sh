#!/usr/bin/env bash
# Starts nine data nodes and a witness on this machine, and runs the booking workload once for each ROUTER_COMMAND, through
# new routers. A ROUTER_COMMAND is an executable, with any variables before it: "GOMAXPROCS=2 /opt/old/quorate". So several
# builds of the router alternate on one cluster. The nodes and the generator are the quorate in PATH.
# With the mode tls, every client, router and node uses TLS, and every client logs in.
# ROUTER_COUNT may be a list, such as "10 200 10 200"; each ROUTER_COMMAND then runs with each count.
# Optional: RATE, DURATION_SECONDS, CONNECTION_COUNT, KEY_COUNT, BASE_PORT, BENCH_OPTIONS, and CONNECT_SECONDS, in
# which the clients must connect and warm up. PROBE_COMMAND runs during each measurement, with a router's PID as its argument.
set -euo pipefail
(($# >= 3)) && [[ $2 == plain || $2 == tls ]] || { echo "usage: $0 WORK_DIRECTORY plain|tls ROUTER_COMMAND..." >&2; exit 2; }
work_directory=$1 mode=$2
shift 2
rate=${RATE:-90000} duration=${DURATION_SECONDS:-10} key_count=${KEY_COUNT:-300000} base_port=${BASE_PORT:-25000}
node_names=(a1 a2 a3 b1 b2 b3 c1 c2 c3 w1) node_pids=() router_pids=() router_flags=()
export QUORATE_ADDR=127.0.0.1:$base_port,127.0.0.1:$((base_port + 3)),127.0.0.1:$((base_port + 6))
# quorate dev gives each process the same settings.
runtime_settings=schedtrace=2147483647
thread_limit=$(($(nproc) * 4 / 10 > 4 ? $(nproc) * 4 / 10 : 4))

write_configuration() {
  [[ $mode == plain ]] || printf '[tls]\nca = "ca.crt"\ncertificate = "{node}.crt"\nkey = "{node}.key"\n'
  for index in "${!node_names[@]}"; do
    local name=${node_names[index]} port=$((base_port + index))
    printf '[[node]]\nname = "%s"\npeer_address = ":%d"\n' "$name" $((port + 100))
    if [[ $name == w1 ]]; then
      echo 'witness = true'
    else
      printf 'group = "%s"\nclient_address = ":%d"\n' "${name:0:1}" "$port"
    fi
  done
}

start_cluster() {
  local configuration=$work_directory/cluster.toml
  write_configuration >"$configuration"
  if [[ $mode == tls ]]; then
    quorate certs --config "$configuration" --output "$work_directory" --router 127.0.0.1 >/dev/null
    export QUORATE_CA=$work_directory/ca.crt
    router_flags=(--certificate "$work_directory/router.crt" --key "$work_directory/router.key")
  fi
  for name in "${node_names[@]}"; do
    GOMAXPROCS=$thread_limit GODEBUG=$runtime_settings quorate serve --config "$configuration" --node "$name" \
      --data-dir "$work_directory/$name" --set log_retention=256MiB >"$work_directory/$name.log" 2>&1 &
    node_pids+=($!)
  done
  quorate init --config "$configuration" >/dev/null
  for table in bookings sailings events; do quorate table create $table >/dev/null; done
  quorate bench preload --keys "$key_count" --quiet >/dev/null
  if [[ $mode == tls ]]; then
    echo benchmark-password | quorate user create bench --right '*=admin' >/dev/null
    export QUORATE_USER=bench QUORATE_PASSWORD=benchmark-password
  fi
}

# stop_processes PID...
stop_processes() {
  (($# == 0)) || { kill -KILL "$@"; wait "$@"; } 2>/dev/null || true
}

# sum_cpu_ticks PID...
sum_cpu_ticks() { printf '/proc/%s/stat\n' "$@" | xargs cat | awk '{ sum += $14 + $15 } END { print sum }'; }

# format_cpu_time TICKS: prints the time per write.
format_cpu_time() { jq -nr "$1 * 1e7 / $(getconf CLK_TCK) / $duration / $rate | \"\(round / 10)us\""; }

# run_workload ROUTER_COMMAND ROUTER_COUNT
run_workload() {
  local gateway_flags=() start_time=$((EPOCHSECONDS + ${CONNECT_SECONDS:-15})) bench_pid router_ticks leader leader_pid leader_ticks
  for index in $(seq "$2"); do
    : >"$work_directory/r$index.log" # The previous router has left its line there.
    env GOMAXPROCS=$thread_limit GODEBUG=$runtime_settings $1 router --listen "127.0.0.1:$((base_port + 200 + index))" \
      "${router_flags[@]}" 2>"$work_directory/r$index.log" &
    router_pids+=($!) gateway_flags+=(--gateway "127.0.0.1:$((base_port + 200 + index))")
  done
  until [[ -z $(grep -L msg=serving "$work_directory"/r*.log) ]] || ((EPOCHSECONDS >= start_time)); do sleep 0.1; done
  quorate bench "${gateway_flags[@]}" --connections "${CONNECTION_COUNT:-60000}" --rate "$rate" --duration "${duration}s" \
    --keys "$key_count" --skip-preload --skip-cluster-checks --quiet --json --start-at "$(date -u -d "@$start_time" +%FT%TZ)" \
    ${BENCH_OPTIONS:-} >"$work_directory/result.json" &
  bench_pid=$!
  leader=$(quorate status --json | jq -r .leader)
  for index in "${!node_names[@]}"; do [[ ${node_names[index]} != "$leader" ]] || leader_pid=${node_pids[index]}; done
  until ((EPOCHSECONDS >= start_time)); do sleep 0.01; done
  router_ticks=$(sum_cpu_ticks "${router_pids[@]}") leader_ticks=$(sum_cpu_ticks "$leader_pid")
  [[ -z ${PROBE_COMMAND:-} ]] || $PROBE_COMMAND "${router_pids[0]}" &
  sleep "$duration"
  router_ticks=$(($(sum_cpu_ticks "${router_pids[@]}") - router_ticks))
  leader_ticks=$(($(sum_cpu_ticks "$leader_pid") - leader_ticks))
  wait $! || exit_status=1
  wait "$bench_pid" || exit_status=1
  jq -r --arg name "$mode $2x $1 routers=$(format_cpu_time $router_ticks) leader=$(format_cpu_time $leader_ticks)" \
    -f "$(dirname "$0")/format-result.jq" "$work_directory/result.json"
  stop_processes "${router_pids[@]}"
  router_pids=()
}

mkdir "$work_directory"
trap 'stop_processes "${router_pids[@]}" "${node_pids[@]}"; rm -r "$work_directory"' EXIT
ulimit -n "$(ulimit -Hn)"
start_cluster
exit_status=0
for router_command in "$@"; do
  for router_count in ${ROUTER_COUNT:-6}; do run_workload "$router_command" "$router_count"; done
done
exit $exit_status
