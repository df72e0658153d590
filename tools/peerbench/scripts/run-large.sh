#!/usr/bin/env bash
# Runs the booking workload on large data: three data nodes, each in a memory control group, a witness and ROUTER_COUNT
# routers on one machine, with a switchover halfway. The first run preloads WORK_DIRECTORY, and later ones reuse it.
# It needs root. The nodes and the generator are the quorate in PATH, and use 100 loopback ports from BASE_PORT.
# Optional: WORKLOAD, MEMORY_LIMIT_MIB, KEY_COUNT (half of the rows), RATE, DURATION_SECONDS, CONNECTION_COUNT, SERVER_OPTIONS, BENCH_OPTIONS.
set -euo pipefail
(($# == 1)) || { echo "usage: $0 WORK_DIRECTORY" >&2; exit 2; }
work_directory=$1 script_directory=$(dirname "$0")
base_port=${BASE_PORT:-25000} duration=${DURATION_SECONDS:-120} node_names=(a1 b1 c1 w1)
data_flags=(--workload "${WORKLOAD:-booking}" --keys "${KEY_COUNT:-9000000}" --uuid-keys --steady-rows --quiet)
export QUORATE_ADDR=127.0.0.1:$base_port
ulimit -n "$(ulimit -Hn)"
mkdir -p "$work_directory"

for index in "${!node_names[@]}"; do
  name=${node_names[index]} port=$((base_port + index))
  printf '[[node]]\nname = "%s"\npeer_address = "127.0.0.1:%d"\nhttp_address = "127.0.0.1:%d"\n' "$name" $((port + 10)) $((port + 20))
  if [[ $name == w1 ]]; then
    echo 'witness = true'
  else
    printf 'group = "%s"\nclient_address = "127.0.0.1:%d"\n' "${name:0:1}" "$port"
  fi
done >"$work_directory/cluster.toml"

trap 'kill $(jobs -p) 2>/dev/null; wait' EXIT
for name in "${node_names[@]}"; do
  "$script_directory/limit-memory.sh" "${MEMORY_LIMIT_MIB:-700}" quorate serve --config "$work_directory/cluster.toml" --node "$name" \
    --data-dir "$work_directory/$name" --pprof --set request_id_retention=1m \
    --set log_retention=256MiB ${SERVER_OPTIONS:-} >"$work_directory/$name.log" 2>&1 &
done

# wait_until COMMAND...: retries COMMAND for up to two minutes.
wait_until() {
  local deadline=$((SECONDS + 120))
  until "$@" >/dev/null 2>&1; do
    ((SECONDS < deadline)) || { echo "timeout: $*" >&2; tail -n 3 "$work_directory"/*.log >&2; return 1; }
    sleep 0.2
  done
}

# read_metric INDEX NAME: prints a node's metric.
read_metric() { curl -s "127.0.0.1:$((base_port + 20 + $1))/metrics" | awk -v name="$2" '$1 == name { print $2 }'; }

has_row_filter() { [[ $(read_metric "$1" quorate_store_row_filter_bytes) =~ ^[1-9] ]]; }

if [[ ! -e $work_directory/preloaded ]]; then
  wait_until quorate init --config "$work_directory/cluster.toml"
  for table in bookings sailings events; do wait_until quorate table create "$table"; done
  quorate bench preload "${data_flags[@]}"
  touch "$work_directory/preloaded"
fi
((duration > 0)) || exit 0
for index in 0 1 2; do wait_until has_row_filter "$index"; done
echo "warm after $SECONDS s"
routers=()
for ((index = 0; index < ${ROUTER_COUNT:-4}; index++)); do
  routers+=("127.0.0.1:$((base_port + 30 + index))")
  quorate router --listen "${routers[index]}" >"$work_directory/router$index.log" 2>&1 &
  wait_until quorate get bookings bench:probe --json --addr "${routers[index]}"
done

leader=$(quorate status --json | jq -r .leader)
successor=$([[ $leader == a1 ]] && echo b1 || echo a1)
(sleep $((duration / 2 + 5)) && quorate switchover "$successor" >/dev/null) &
status=0
quorate bench --addr "$(IFS=,; echo "${routers[*]}")" "${data_flags[@]}" --cold-key-share 0.1 --connections "${CONNECTION_COUNT:-20000}" \
  --rate "${RATE:-60000}" --duration "${duration}s" --warmup 3s --skip-cluster-checks --json ${BENCH_OPTIONS:-} >"$work_directory/result.json" || status=1
jq -r --arg name large -f "$script_directory/format-result.jq" "$work_directory/result.json"
for index in 0 1 2; do
  echo "  ${node_names[index]}: store $(read_metric "$index" quorate_store_bytes) B, written $(read_metric "$index" quorate_store_written_bytes_total) B"
done
exit $status
