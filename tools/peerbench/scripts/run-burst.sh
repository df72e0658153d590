#!/usr/bin/env bash
# Measures the capacity of one router, offers it FACTOR (default 5) times that for BURST_SECONDS (default 30) and half of it
# afterwards, and prints one line for each SHAPE. The quorate in PATH is the server and the generator.
#   plain  4,000 open loops
#   tls    the same with TLS and a login
#   pools  pools of 50 connections with one request each, which resend after 2.5 s
# ROUTER_CORES, NODE_CORES and GENERATOR_CORES confine the processes. The generator needs about five cores for each of the
# router's; "late99" shows whether it kept up. PROBE_COMMAND runs during each burst, with the router's PID as its argument.
set -euo pipefail
(($# >= 2)) || { echo "usage: $0 WORK_DIRECTORY SHAPE..." >&2; exit 2; }
directory=$1
shift
[[ ! -e $directory ]] || { echo "WORK_DIRECTORY $directory already exists" >&2; exit 1; }
: "${ROUTER_CORES:=1}" "${NODE_CORES:=2-4}" "${GENERATOR_CORES:=5-10}" "${BASE_PORT:=25000}" "${FACTOR:=5}" "${BURST_SECONDS:=30}"
router_address=127.0.0.1:$((BASE_PORT + 499))

stop_processes() {
  kill $(jobs -p) 2>/dev/null || true
  wait
  rm -rf "$directory"
}
trap stop_processes EXIT

# wait_for_line TEXT FILE
wait_for_line() { timeout 60 bash -c 'until grep -qs "$0" "$1"; do sleep 0.1; done' "$@"; }

run_bench() {
  taskset -c "$GENERATOR_CORES" quorate bench --addr "$router_address" --gateway "$router_address" --workload put --keys 100000 \
    --scope majority --skip-preload --skip-cluster-checks --quiet --json "${client_flags[@]}" "$@"
}

for shape in "$@"; do
  router_flags=() client_flags=() burst_flags=()
  mkdir "$directory"
  taskset -c "$NODE_CORES" quorate dev --dir "$directory/cluster" --groups a=3 --no-proxy --base-port "$BASE_PORT" \
    --set log_retention=256MiB >"$directory/cluster.log" 2>&1 &
  wait_for_line "is ready" "$directory/cluster.log"
  case $shape in
  plain) ;;
  pools) burst_flags=(--pool-size 50) ;;
  tls)
    echo benchmark-password | quorate user create bench --addr "127.0.0.1:$BASE_PORT" --right '*=admin' >/dev/null
    quorate certs --config "$directory/cluster/cluster.toml" --output "$directory" --router 127.0.0.1 >/dev/null
    router_flags=(--certificate "$directory/router.crt" --key "$directory/router.key")
    client_flags=(--ca "$directory/ca.crt" --user bench --password benchmark-password)
    ;;
  *) echo "unknown SHAPE: $shape" >&2; exit 2 ;;
  esac
  taskset -c "$ROUTER_CORES" quorate router --addr "127.0.0.1:$BASE_PORT" --listen "$router_address" "${router_flags[@]}" \
    2>"$directory/router.log" &
  router_pid=$!
  wait_for_line msg=serving "$directory/router.log"
  capacity=$(run_bench --connections 1000 --pipeline 1 --warmup 1s --duration 3s | jq '.summary.writes_per_second | round')
  [[ -z ${PROBE_COMMAND:-} ]] || $PROBE_COMMAND "$router_pid" &
  run_bench --connections 4000 --warmup 1s --rate $((capacity / 2)) --burst "$((FACTOR * capacity))@1s+${BURST_SECONDS}s" \
    --duration "$((BURST_SECONDS + 9))s" "${burst_flags[@]}" >"$directory/result.json" || true
  # Goodput counts the receipts of the writes that were due during the burst.
  jq -r --arg shape "$shape" --argjson capacity "$capacity" --argjson seconds "$BURST_SECONDS" \
    --argjson memory_kib "$(awk '$1 == "VmHWM:" { print $2 }' "/proc/$router_pid/status")" '
    [.timeline[] | select(.time_s >= 1 and .time_s < 1 + $seconds) | .first_step_count + .degraded_count] as $receipts |
    ([.timeline[] | select(.p99_ms == "inf" or .p99_ms > 500).time_s + 0.1 - 1 - $seconds] + [0] | max) as $slow_seconds |
    "\($shape) capacity=\($capacity) goodput=\(100 * ($receipts | add) / $seconds / $capacity | round)% " +
    "recovery=\(.summary.bursts[0].recovery_ms)ms p99_under_500ms_after=\($slow_seconds * 10 | round / 10)s " +
    "router=\($memory_kib / 1024 | round)MiB reconnections=\(.summary.reconnect_count) " +
    "late99=\(.summary.scheduling_delay.p99_ms)ms steal=\(.shards[0].usage.steal_percent | round)%"' "$directory/result.json"
  stop_processes
done
