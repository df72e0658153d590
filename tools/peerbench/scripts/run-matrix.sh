#!/usr/bin/env bash
# Runs one phase of the comparison and prints one JSON line per run. It omits each database that has no
# installation in PEERS_DIRECTORY.
(($# >= 3)) || { echo "usage: $0 peak|offered|pause|failover WORK_DIRECTORY PEERS_DIRECTORY [PEERBENCH_FLAG...]" >&2; exit 2; }
phase=$1 work_directory=$2 peers_directory=$3 extra_flags=("${@:4}")

run_peer() {
  local install_prefix=$peers_directory/${1/valkey/valkey-server}
  [[ ! -d $install_prefix ]] || "$(dirname "$0")/run-once.sh" "$1" "$work_directory" "$install_prefix" "${@:2}" "${extra_flags[@]}"
}

# commit_delay increases group commit size, but also the row lock duration of frequent keys.
run_postgresql_uniform() {
  SERVER_OPTIONS="-c commit_delay=500" run_peer postgresql -distribution uniform -connections 256 "$@"
}

case $phase in
peak)
  for rule in majority all; do
    run_peer postgresql -rule $rule -connections 32
    run_postgresql_uniform -rule $rule
    run_peer mongodb -rule $rule -connections 256
    run_peer valkey -rule $rule -connections 16384 -pipeline-depth 256
    run_peer quorate -rule $rule -connections 16384 -pipeline-depth 256
  done
  run_peer etcd -connections 1024
  ;;
offered)
  # The other databases peak below this rate.
  for rule in majority all; do
    run_peer valkey -rule $rule -connections 4096 -pipeline-depth 64 -rate 40000
    run_peer quorate -rule $rule -connections 4096 -pipeline-depth 64 -rate 40000
  done
  ;;
pause)
  for fault in none pause-replica; do
    flags=(-fault $fault -duration 12s -drain-timeout 10s)
    run_peer postgresql -rule all -connections 32 -rate 800 "${flags[@]}"
    run_postgresql_uniform -rule all -rate 5000 "${flags[@]}"
    run_peer mongodb -rule all -connections 256 -rate 1500 "${flags[@]}"
    run_peer valkey -rule all -connections 4096 -pipeline-depth 64 -rate 20000 "${flags[@]}"
    run_peer etcd -connections 1024 -rate 8000 "${flags[@]}"
  done
  ;;
failover)
  flags=(-fault kill-leader -connections 1024 -rate 500 -request-timeout 1s)
  run_peer etcd "${flags[@]}"
  run_peer mongodb "${flags[@]}" -duration 20s
  ;;
*)
  echo "unknown phase: $phase" >&2
  exit 2
  ;;
esac
