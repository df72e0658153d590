#!/usr/bin/env bash
# Starts an empty cluster, preloads the documents workload, and runs peerbench (from PATH) on it once for each RUN, which
# is a list of flags. It then stops the cluster and deletes its data.
set -euo pipefail
(($# >= 4)) || { echo "usage: $0 mongodb|postgresql|quorate WORK_DIRECTORY INSTALL_PREFIX RUN..." >&2; exit 2; }
peer=$1 work_directory=$2 install_prefix=$3
shift 3
peer_script=$(dirname "$0")/$peer.sh
[[ ! -e $work_directory ]] || { echo "WORK_DIRECTORY $work_directory already exists" >&2; exit 1; }

trap '"$peer_script" stop "$work_directory" "$install_prefix"' EXIT
"$peer_script" start "$work_directory" "$install_prefix"
ulimit -n "$(ulimit -Hn)"
exit_status=0 preload_flag=
for run_flags; do
  GOMAXPROCS=8 peerbench -peer "$peer" -work-directory "$work_directory" -workload documents $preload_flag $run_flags || exit_status=1
  preload_flag=-skip-preload
done
exit $exit_status
