#!/usr/bin/env bash
# Starts an empty Quorate cluster, runs each CASE of the booking workload on it in turn, and prints two lines per case.
# The generator is the quorate in PATH, so one generator can measure several versions. The last case also runs the
# checks that scan all data. RATE (default 90000) is the rate of the cases without one of their own. DURATION
# replaces each case's duration. BENCH_OPTIONS adds arguments to quorate bench, and SERVER_OPTIONS to quorate dev:
# with "--routers 6" the clients connect through routers. run-faults.sh has the faults of a replica.
# Each case writes under a new copy of its scope, because the monitor remembers a scope's faults for a minute.
set -euo pipefail
(($# >= 3)) || { echo "usage: $0 WORK_DIRECTORY INSTALL_PREFIX CASE..." >&2; exit 2; }
work_directory=$1 install_prefix=$2
shift 2
script_directory=$(dirname "$0")
[[ ! -e $work_directory ]] || { echo "WORK_DIRECTORY $work_directory already exists" >&2; exit 1; }
base_port=${BASE_PORT:-25000}
export QUORATE_ADDR=127.0.0.1:$base_port

# The short retention bounds the disk space of nine logs.
retention_flag="--set log_retention=256MiB"
[[ ${SERVER_OPTIONS:-} != *log_retention* ]] || retention_flag=
export SERVER_OPTIONS="--no-proxy $retention_flag ${SERVER_OPTIONS:-}"

# set_case_flags CASE: sets the array flags, connection_count and scope_text.
set_case_flags() {
  connection_count=60000 scope_text="ALL CLUSTER DEGRADE ON (timeout=20ms) TO MAJORITY CLUSTER"
  flags=(--rate "${RATE:-90000}" --duration "${DURATION:-10s}")
  local fault_flags=(--rate "${RATE:-90000}" --duration "${DURATION:-12s}" --fault)
  case $1 in
  main) flags=(--rate 40000 --burst 90000@8s+8s --duration "${DURATION:-24s}") ;;
  rate=*) flags=(--rate "${1#rate=}" --duration "${DURATION:-10s}") ;;
  group-strict) scope_text=${scope_text//CLUSTER/ORIGIN_GROUP} ;;
  peak) connection_count=9000 flags=(--processes 8 --pipeline 1 --duration "${DURATION:-10s}") ;;
  hot-key) connection_count=9000 flags=(--processes 8 --pipeline 1 --duration "${DURATION:-10s}" --hot-key-share 0.5) ;;
  kill-leader | pause-leader) flags=("${fault_flags[@]}" "${1%-leader} leader@3s+5s") ;;
  kill-router | pause-router) flags=("${fault_flags[@]}" "${1%-router} router@3s+4s") ;;
  kill-group) flags=("${fault_flags[@]}" "kill $(list_leader_group)@3s+5s") ;;
  *) echo "unknown CASE: $1" >&2; return 2 ;;
  esac
}

list_leader_group() {
  local cluster_file=$work_directory/cluster/cluster.json leader
  leader=$(quorate status --json | jq -r .leader)
  jq -r --arg leader "$leader" '.nodes | (.[] | select(.name == $leader).group) as $group
    | map(select(.group == $group).name) | join(",")' "$cluster_file"
}

# wait_until_no_metric PATTERN: waits until no node's metrics match PATTERN. A hold ends within a minute.
wait_until_no_metric() {
  local deadline=$((SECONDS + 70)) urls="127.0.0.1:[$((base_port + 100))-$((base_port + 108))]/metrics"
  while curl -s "$urls" | grep -cP "$1" >/dev/null; do
    ((SECONDS < deadline)) || { echo "a metric still matches $1 after 70 s" >&2; return 1; }
    sleep 0.2
  done
}

trap '"$script_directory/quorate.sh" stop "$work_directory" "$install_prefix"' EXIT
"$script_directory/quorate.sh" start "$work_directory" "$install_prefix"
ulimit -n "$(ulimit -Hn)"
exit_status=0
while (($# > 0)); do
  wait_until_no_metric '^quorate_replica_state.*state="(?!streaming|leader)' || exit_status=1
  # A new leader applies the holds of the built-in scopes to the copy too.
  [[ $1 != *-leader && $1 != kill-group ]] || wait_until_no_metric '^quorate_scope_degraded.* 1$' || exit_status=1
  set_case_flags "$1"
  quorate scope create measured "$scope_text" >/dev/null
  [[ ${BENCH_OPTIONS:-} == *--scope* ]] || flags+=(--scope measured)
  (($# == 1)) || flags+=(--skip-cluster-checks)
  quorate bench --dir "$work_directory/cluster" --connections "$connection_count" --warmup 3s --quiet --json \
    "${flags[@]}" ${BENCH_OPTIONS:-} >"$work_directory/result.json" || exit_status=1
  jq -r --arg name "$1" -f "$script_directory/format-result.jq" "$work_directory/result.json"
  quorate scope drop measured >/dev/null
  shift
done
exit $exit_status
