#!/usr/bin/env bash
# Runs the main job while NODES (default c1,c2,c3) are down for ABSENCE (30) seconds, and for RECOVERY (30) seconds after
# their restart. It prints their state every 2 s, the result, and the time from the restart until strict is restored.
# It fails if a node rebuilds, or if strict stays degraded. Further arguments go to quorate dev.
# Variables: RATE (90000), CONNECTIONS (60000), ROUTERS (6), KEYS (200000) and BASE_PORT (25000).
# Each node that runs keeps the log of the absence in WORK_DIRECTORY. The quorate in PATH is measured.
set -euo pipefail
(($# >= 1)) || { echo "usage: $0 WORK_DIRECTORY [DEV_FLAG...]" >&2; exit 2; }
work_directory=$1 nodes=${NODES:-c1,c2,c3} absence=${ABSENCE:-30}
shift
script_directory=$(dirname "$0")
cluster_directory=$work_directory/cluster
[[ ! -e $work_directory ]] || { echo "WORK_DIRECTORY $work_directory already exists" >&2; exit 1; }

mkdir -p "$work_directory"
ulimit -n "$(ulimit -Hn)"
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$work_directory"' EXIT
quorate dev --dir "$cluster_directory" --base-port "${BASE_PORT:-25000}" --no-proxy --routers "${ROUTERS:-6}" "$@" \
  >"$work_directory/cluster.log" 2>&1 &
dev_pid=$!
until [[ -f $cluster_directory/cluster.json ]]; do
  kill -0 "$dev_pid"
  sleep 0.2
done
QUORATE_ADDR=$(jq -r '.nodes[0].client_address' "$cluster_directory/cluster.json")
export QUORATE_ADDR

quorate bench --dir "$cluster_directory" --rate "${RATE:-90000}" --connections "${CONNECTIONS:-60000}" --keys "${KEYS:-200000}" \
  --steady-rows --duration "$((3 + absence + ${RECOVERY:-30}))s" --fault "kill $nodes@3s+${absence}s" --skip-cluster-checks \
  --quiet --json >"$work_directory/result.json" &
load_pid=$!
while kill -0 "$load_pid" 2>/dev/null; do
  quorate status --json | jq -c --arg seconds "$SECONDS" '.seconds = $seconds' | tee -a "$work_directory/status.json" |
    jq -r --arg nodes "$nodes" --arg used "$(du -sm "$cluster_directory" 2>/dev/null | cut -f1)" \
      '"\(.seconds) s: \($used) MiB; " + ([.nodes[] | select(.name | inside($nodes))
        | "\(.name) \(.state) \(.detail // "")"] | join("; "))' || true
  sleep 2
done
wait "$load_pid"
jq -r --arg name absence -f "$script_directory/format-result.jq" "$work_directory/result.json"
jq -rs --argjson absence "$absence" '
  ([.[].events[]? | select(.scope == "strict")] | unique_by(.unix_micros)) as $events
  | ([.[].nodes[] | select(.state == "rebuilding").name] | unique) as $rebuilt
  | ($events | map(select(.degraded and .reason == "unreachable"))[0].unix_micros // $events[0].unix_micros) as $start
  | ($events | map(select(.degraded | not) | (.unix_micros - $start) / 1e6 - $absence | select(. > 0))[0]) as $restored
  | if $rebuilt != [] then error("rebuilt: \($rebuilt)") elif $restored == null then error("strict stayed degraded")
    else "no rebuild; strict was restored \($restored | round) s after the restart" end' "$work_directory/status.json"
