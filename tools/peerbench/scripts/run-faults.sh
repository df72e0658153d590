#!/usr/bin/env bash
# Runs the main job while a replica has each FAULT (default: all six), and prints each run and then a table of the worst
# 1 s p99. It takes about 15 s for each run. WORK_DIRECTORY belongs on tmpfs, and the machine needs 32 cores.
# Variables: REPETITIONS (10), RATE (90000), CONNECTIONS (60000), ROUTERS (6), KEYS (1000000) and DURATION (10s).
# The file OUTPUT, if set, receives the JSON of each run as one line.
set -euo pipefail
(($# >= 2)) || { echo "usage: $0 WORK_DIRECTORY INSTALL_PREFIX [FAULT...]" >&2; exit 2; }
work_directory=$1 install_prefix=$2
shift 2
(($# > 0)) || set -- kill pause slow-disk slow-link bandwidth flapping
script_directory=$(dirname "$0")
[[ ! -e $work_directory ]] || { echo "WORK_DIRECTORY $work_directory already exists" >&2; exit 1; }
PATH=$(realpath "$install_prefix")/bin:$PATH
cluster_directory=$work_directory/cluster

# The proxy costs CPU time and latency, so only the faults of a link use it.
direct_faults=() link_faults=()
for name in "$@"; do
  case $name in
  kill) direct_faults+=("$name=kill replica@2s+3s") ;;
  pause) direct_faults+=("$name=pause replica@2s+3s") ;;
  slow-disk) direct_faults+=("$name=slow-disk replica 50ms@2s+3s") ;;
  slow-link) link_faults+=("$name=delay replica 50ms@2s+3s") ;;
  bandwidth) link_faults+=("$name=bandwidth replica 10MB@2s+3s") ;;
  flapping) link_faults+=("$name=delay replica 50ms@2s+1s/3s") ;;
  *) echo "unknown FAULT: $name" >&2; exit 2 ;;
  esac
done

# run_fault NAME FAULT: prints the JSON of one run. Its scope is a new copy of strict, because a hold from the previous
# run would hide the timeouts of this fault.
run_fault() {
  local -x QUORATE_ADDR
  QUORATE_ADDR=$(jq -r '.nodes[0].client_address' "$cluster_directory/cluster.json")
  quorate scope create measured "ALL CLUSTER DEGRADE ON (timeout=20ms) TO MAJORITY CLUSTER" >/dev/null
  # A failed check is in the JSON.
  { quorate bench --dir "$cluster_directory" --scope measured --rate "${RATE:-90000}" \
    --connections "${CONNECTIONS:-60000}" --keys "${KEYS:-1000000}" --duration "${DURATION:-10s}" --recovery-time 4s \
    --fault "$2" --skip-cluster-checks --quiet --json || true; } | jq -c --exit-status --arg name "$1" '.name = $name'
  quorate scope drop measured >/dev/null
}

# run_faults DEV_FLAGS NAME=FAULT...: prints the JSON of each run on one cluster.
run_faults() {
  local dev_flags=$1
  shift
  (($# > 0)) || return 0
  SERVER_OPTIONS="$dev_flags --routers ${ROUTERS:-6} --set log_retention=256MiB" \
    "$script_directory/quorate.sh" start "$work_directory" "$install_prefix"
  for _ in $(seq "${REPETITIONS:-10}"); do
    for fault in "$@"; do run_fault "${fault%%=*}" "${fault#*=}"; done
  done
  "$script_directory/quorate.sh" stop "$work_directory" "$install_prefix"
}

ulimit -n "$(ulimit -Hn)"
(
  trap '[[ ! -e $work_directory ]] || "$script_directory/quorate.sh" stop "$work_directory" "$install_prefix"' EXIT
  run_faults --no-proxy "${direct_faults[@]}"
  run_faults "" "${link_faults[@]}"
) | tee "${OUTPUT:-/dev/null}" | jq -n -r --unbuffered -f "$script_directory/format-faults.jq"
