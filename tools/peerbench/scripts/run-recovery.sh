#!/usr/bin/env bash
# Runs the booking workload alone, and beside an archiver, backups and full exports in turn, for ROUNDS (default 2) rounds
# of DURATION (default 8s) each. Then it kills the leader under that load, takes a snapshot and makes a bad write, restores
# to the snapshot's position, and compares the two. RATE (default 40000), CONNECTIONS (default 60000) and KEYS (default
# 400000) set the load. COPY_DIRECTORY receives the backups and the archive; by default they share the nodes' disk.
# The quorate in PATH is the generator and runs the commands.
set -euo pipefail
(($# == 2)) || { echo "usage: $0 WORK_DIRECTORY INSTALL_PREFIX" >&2; exit 2; }
work_directory=$1 install_prefix=$2
script_directory=$(dirname "$0")
cluster_directory=$work_directory/cluster
[[ ! -e $work_directory ]] || { echo "WORK_DIRECTORY $work_directory already exists" >&2; exit 1; }

# run_load NAME FLAG...: prints the result, and appends its p99 to the file NAME.p99.
run_load() {
  local name=$1 result=$work_directory/result.json
  shift
  quorate bench --dir "$cluster_directory" --keys "${KEYS:-400000}" --skip-preload --skip-cluster-checks --quiet --json \
    --connections "${CONNECTIONS:-60000}" --rate "${RATE:-40000}" --duration "${DURATION:-8s}" "$@" >"$result" ||
    touch "$work_directory/load-failed"
  jq -r --arg name "$name" -f "$script_directory/format-result.jq" "$result"
  jq .summary.writes.p99_ms "$result" >>"$work_directory/$name.p99"
}

create_backup() { rm -rf "$copy_directory/backup" && quorate backup --addr "$replica" --output "$copy_directory/backup"; }
export_tables() { quorate export --addr "$replica" >/dev/null; }

# run_load_beside NAME COMMAND: repeats COMMAND for as long as the load runs.
run_load_beside() {
  run_load "$1" &
  local load_pid=$!
  while kill -0 "$load_pid" 2>/dev/null; do
    "$2" >"$work_directory/command.log" 2>&1 || { cat "$work_directory/command.log" >&2; return 1; }
  done
  wait "$load_pid"
}

start_archiver() {
  quorate archive --addr "$1,$QUORATE_ADDR" --output "$copy_directory/archive" 2>>"$work_directory/archiver.log" &
  archiver_pid=$!
}

stop_process() { kill "$1" && wait "$1"; }

# get_address CONDITION: prints the address of the last data node that meets a jq CONDITION.
get_address() {
  quorate status --json | jq -r ".leader as \$leader | [.nodes[] | select(.role == \"data\" and $1)][-1].client_address"
}

# hash_rows FLAG...: prints the checksum and the size of an export.
hash_rows() { quorate export "$@" | cksum; }

# wait_until COMMAND...: retries COMMAND for up to 60 s.
wait_until() {
  local deadline=$((SECONDS + 60))
  until "$@" >/dev/null 2>&1; do
    ((SECONDS < deadline)) || { echo "timeout after 60 s: $*" >&2; return 1; }
    sleep 0.2
  done
}

has_failed_over() { quorate status --json | jq -e ".epoch > $epoch and .leader != \"\""; }

clean_up() {
  kill $(jobs -p) 2>/dev/null || true
  wait
  "$script_directory/quorate.sh" stop "$work_directory" "$install_prefix"
  rm -rf "${copy_directory:-}"
}

export SERVER_OPTIONS="--no-proxy --set log_retention=256MiB ${SERVER_OPTIONS:-}"
trap clean_up EXIT
"$script_directory/quorate.sh" start "$work_directory" "$install_prefix"
copy_directory=$(mktemp -d -p "${COPY_DIRECTORY:-$work_directory}")
ulimit -n "$(ulimit -Hn)"
QUORATE_ADDR=$(quorate status --addr 127.0.0.1:25000 --json |
  jq -r '[.nodes[] | select(.role == "data").client_address] | join(",")')
export QUORATE_ADDR
quorate bench preload --dir "$cluster_directory" --keys "${KEYS:-400000}" --quiet
DURATION=3s run_load warm-up

for _ in $(seq "${ROUNDS:-2}"); do
  replica=$(get_address '.name != $leader')
  run_load alone
  start_archiver "$replica"
  run_load archive
  stop_process "$archiver_pid"
  rm -r "$copy_directory/archive"
  run_load_beside export export_tables
  run_load_beside backup create_backup
done

# The archiver reads from the leader, so it must fail over too.
start_archiver "$(get_address '.name == $leader')"
epoch=$(quorate status --json | jq .epoch)
DURATION=20s run_load failover --fault "kill leader@5s+5s" &
load_pid=$!
wait_until has_failed_over
sleep 12
snapshot=$(quorate snapshot --ttl 5m --json)
bad_position=$(quorate put bookings bad-write v --json | jq -r .position)
wait "$load_pid"
stop_process "$archiver_pid"
expected=$(hash_rows --at "$(jq -r .snapshot <<<"$snapshot")")
quorate fault --dir "$cluster_directory" kill $(jq -r '.nodes[].name' "$cluster_directory/cluster.json") >/dev/null

cat >"$work_directory/restored.toml" <<END
[[node]]
name = "x1"
group = "x"
peer_address = "127.0.0.1:25600"
client_address = "127.0.0.1:25601"
http_address = "127.0.0.1:25602"
END
node_flags=(--config "$work_directory/restored.toml" --node x1 --data-dir "$work_directory/restored")
restored=$(quorate restore --input "$copy_directory/backup" --archive "$copy_directory/archive" \
  --to-position "$(jq -r .position <<<"$snapshot")" --json "${node_flags[@]}")
quorate serve "${node_flags[@]}" 2>"$work_directory/restored.log" &
QUORATE_ADDR=127.0.0.1:25601
wait_until quorate position
actual=$(hash_rows)
bad_outcome=$(quorate await "$bad_position" 2>&1 || true)

echo "== Summary, after $SECONDS s"
for name in alone archive backup export; do
  jq -rs --arg name "$name" --slurpfile alone "$work_directory/alone.p99" \
    '"p99 \($name): \(map(. * 10 | round / 10) | join(", ")) ms; \((add / ($alone | add) - 1) * 100 | round)% added"' \
    "$work_directory/$name.p99"
done
jq -r '.replay | "replay: \(.entry_count) entries at \(.entry_count / .seconds | round)/s"' <<<"$restored"
echo "bad write at $bad_position: $bad_outcome"
[[ $actual == "$expected" ]] && comparison=equals || comparison="FAILED: differs from"
jq -r --arg comparison "$comparison" '"restore to \(.position) with \(.row_count) rows \($comparison) the snapshot"' <<<"$restored"
[[ $actual == "$expected" && $bad_outcome == *LOST* && ! -e $work_directory/load-failed ]]
