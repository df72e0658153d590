#!/usr/bin/env bash
# Runs the booking workload on separate machines, without TLS. Start it on all of them at once: machines 0 to 8 hold data,
# 9 is the witness, and each later one runs a generator and its router. Machine I is reachable as ${HOST_PREFIX}I.
# Each generator writes OUTPUT_DIRECTORY/NAME.json; "quorate bench merge" combines them.
# Needs MACHINE_INDEX, MACHINE_COUNT, HOST_PREFIX, DATA_DIRECTORY and OUTPUT_DIRECTORY. The generator is the quorate in PATH.
# Optional: RATE, DURATION_SECONDS, KEY_COUNT, CONNECTION_COUNT, SERVER_OPTIONS, ROUTER_OPTIONS, BENCH_OPTIONS and DATA_OPTIONS (for the preload too).
# MEMORY_LIMIT_MIB limits each data node, with its page cache, by a control group, which needs root.
# Each FAULT is SECONDS:pause|kill|wipe:replica|leader, and lasts 4 s.
# DATA_NODE_NAMES, such as "a3 b3 c3", selects fewer data machines. A replica's fault goes to c3, or to b3 if c3 leads.
# ROUTER_COUNT routers share the clients of each generator, on consecutive ports.
# UPGRADE_BINARY adds a rolling upgrade, which upgrade.sh describes. ROUTER_ADDRESS is for several generators on one machine.
# Every 10 s, each member appends a line to OUTPUT_DIRECTORY/NAME.samples.jsonl. A result above 2 MB becomes NAME.json.xz.
# PROFILE_SPAN=START+LENGTH, in seconds, records where each machine's time goes, as usage.sh describes.
# Each generator appends every second's rate and latency to NAME.progress.txt. Both survive a run that is ended early.
set -euo pipefail
(($# >= 2)) || { echo "usage: $0 NAME SERVER_BINARY [FAULT...]" >&2; exit 2; }
name=$1 server_binary=$2
faults=("${@:3}")
duration=${DURATION_SECONDS:-300} key_count=${KEY_COUNT:-1000000}
read -ra node_names <<<"${DATA_NODE_NAMES:-a1 a2 a3 b1 b2 b3 c1 c2 c3} w1"
member_count=${#node_names[@]} witness_index=$((${#node_names[@]} - 1))
fault_seconds=4 connect_seconds=9 generator_count=$((MACHINE_COUNT - member_count)) group_size=$((witness_index / 3))
sample_seconds=10 max_output_bytes=2000000 max_log_bytes=500000
work_directory=$DATA_DIRECTORY/quorate-$name router_address=${ROUTER_ADDRESS:-127.0.0.1:7401}
source "$(dirname "$0")/upgrade.sh"
source "$(dirname "$0")/usage.sh"
[[ -z ${PROFILE_SPAN:-} ]] || SERVER_OPTIONS+=" --pprof" ROUTER_OPTIONS+=" --pprof"
export QUORATE_ADDR=${HOST_PREFIX}0:7400,$HOST_PREFIX$group_size:7400,$HOST_PREFIX$((2 * group_size)):7400

write_configuration() {
  for index in "${!node_names[@]}"; do
    local host=$HOST_PREFIX$index node_name=${node_names[index]}
    printf '[[node]]\nname = "%s"\npeer_address = "%s:7600"\nhttp_address = "%s:7500"\n' "$node_name" "$host" "$host"
    if [[ $node_name == w1 ]]; then
      echo 'witness = true'
    else
      printf 'group = "%s"\nclient_address = "%s:7400"\n' "${node_name:0:1}" "$host"
    fi
  done >"$work_directory/cluster.toml"
}

# With version 1 of control groups the new group is a child of this shell's. Version 2 forbids that for a group with processes.
create_memory_group() {
  local parent limit_file=memory.max group_name=quorate-$name-$MACHINE_INDEX
  parent=$(awk -F: '$2 == "memory" { print "/memory" $3 }' /proc/self/cgroup)
  [[ -z $parent ]] || limit_file=memory.limit_in_bytes
  mkdir "/sys/fs/cgroup$parent/$group_name"
  memory_group=/sys/fs/cgroup$parent/$group_name
  echo $((MEMORY_LIMIT_MIB << 20)) >"$memory_group/$limit_file"
}

start_server() {
  if ((MACHINE_INDEX < member_count)); then
    (
      [[ -z ${memory_group:-} ]] || echo $BASHPID >"$memory_group/cgroup.procs"
      echo $BASHPID >"$work_directory/server.pid"
      export GODEBUG=${GODEBUG:-schedtrace=2147483647} # As in deploy/quorate@.service.
      exec "$server_binary" serve --insecure --config "$work_directory/cluster.toml" --node "${node_names[MACHINE_INDEX]}" \
        --data-dir "$work_directory/data" ${SERVER_OPTIONS:-}
    ) &
  else
    "$server_binary" router --insecure --listen "$router_address" --http "$HOST_PREFIX$MACHINE_INDEX:7500" ${ROUTER_OPTIONS:-} "$@" &
  fi >>"$OUTPUT_DIRECTORY/$name.log" 2>&1
  server_pid=$!
}

# Prints "NAME VALUE" lines.
list_measurements() {
  local pid
  pid=$(<"$work_directory/server.pid")
  curl -s -m 5 "http://$HOST_PREFIX$MACHINE_INDEX:7500/metrics" |
    sed -nE 's/^quorate_((store_[a-z_]+|log_bytes|applied_index|is_leader|shedding|disk_available_bytes) )/\1/p; /^go_(gc_duration_seconds_count|memstats_next_gc_bytes) /p'
  awk '{ print "cpu_ticks", $14 + $15; print "major_faults", $12 }' "/proc/$pid/stat"
  awk '/^Rss(Anon|File)/ { print tolower($1) "_kib", $2 }' "/proc/$pid/status" | tr -d :
  grep -E '^(read|write)_bytes' "/proc/$pid/io" | tr -d :
  [[ -z ${memory_group:-} ]] || awk '/^(cache|rss|file|anon) / { print "group_" $1 "_bytes", $2 }' "$memory_group/memory.stat"
  du -sB1 "$work_directory/data" | awk '{ print "directory_bytes", $1 }'
}

# The witness adds the leader's view of the replicas that are behind, which has a rebuild's progress.
record_samples() {
  set +e
  local behind=null
  while sleep $((sample_seconds - EPOCHSECONDS % sample_seconds)); do
    ((MACHINE_INDEX != witness_index)) || behind=$(list_lagging_nodes)
    list_measurements | jq -Rnc --argjson behind "${behind:-null}" \
      '{time: now | floor, $behind} + ([inputs | split(" ") | {(.[0]): .[1] | tonumber}] | add)'
  done
}

list_lagging_nodes() {
  timeout 5 quorate status --json | jq -c '[.nodes[] | select(.state | IN("leader", "streaming", "witness") | not)]'
}

sleep_until() { sleep "$(jq -n "[$1 - now, 0] | max")"; }

# The machines agree on the start and the end through rows of the cluster.
wait_for_row() {
  local deadline=$((SECONDS + 45 + key_count / 10000 + ${UPGRADE_BINARY:+duration} + 0))
  until timeout 2 quorate get events "$1:$name" 2>/dev/null; do
    ((SECONDS < deadline)) || { echo "no $1 time for $name after $SECONDS s" >&2; return 1; }
    sleep 0.5
  done
}

prepare_cluster() {
  "$server_binary" init --config "$work_directory/cluster.toml" --timeout 60s
  for table in bookings sailings events; do "$server_binary" table create $table; done
  quorate bench preload --keys "$key_count" --quiet ${DATA_OPTIONS:-}
  until [[ $(list_lagging_nodes) == '[]' ]]; do sleep 1; done
  quorate put events "start:$name" $((EPOCHSECONDS + connect_seconds))
}

report_completion() {
  quorate add events "finished:$name" 1
  (($(quorate get events "finished:$name") < generator_count)) || quorate put events "end:$name" $((EPOCHSECONDS + 3))
}

inject_faults() {
  for fault in "${faults[@]}"; do
    IFS=: read -r offset action role <<<"$fault"
    sleep_until $((start_time + offset - 1))
    target=$(quorate status --json | jq -r .leader)
    [[ $role == leader ]] || target=$([[ $target == c3 ]] && echo b3 || echo c3)
    [[ $target == "${node_names[MACHINE_INDEX]}" ]] || continue
    sleep_until $((start_time + offset))
    kill "$([[ $action == pause ]] && echo -STOP || echo -KILL)" "$server_pid"
    sleep $fault_seconds
    [[ $action != wipe ]] || rm -r "$work_directory/data"
    if [[ $action == pause ]]; then kill -CONT "$server_pid"; else start_server; fi
  done
}

start_further_routers() {
  for offset in $(seq $((${ROUTER_COUNT:-1} - 1))); do
    local address=${router_address%:*}:$((${router_address##*:} + offset))
    "$server_binary" router --insecure --listen "$address" ${ROUTER_OPTIONS:-} >>"$OUTPUT_DIRECTORY/$name.log" 2>&1 &
    router_pids+=" $!" further_addresses+=,$address
  done
}

generate_load() {
  local flags=()
  for fault in "${faults[@]}"; do
    IFS=: read -r offset action role <<<"$fault"
    flags+=(--fault "$action $role@${offset}s+${fault_seconds}s")
  done
  quorate bench --gateway "$router_address${further_addresses:-}" --connections "${CONNECTION_COUNT:-60000}" --rate "${RATE:-90000}" --keys "$key_count" \
    --warmup 3s --duration "${duration}s" --shard-count $generator_count --shard-index $((MACHINE_INDEX - member_count)) \
    --start-at "$(date -u -d "@$start_time" +%FT%TZ)" --skip-preload --skip-cluster-checks \
    --output "$OUTPUT_DIRECTORY/$name.json" "${flags[@]}" ${DATA_OPTIONS:-} ${BENCH_OPTIONS:-} \
    >/dev/null 2>>"$OUTPUT_DIRECTORY/$name.progress.txt"
}

# "quorate bench merge" computes the timeline again. jq would round the result's 64-bit integers.
compress_outputs() {
  local result=$OUTPUT_DIRECTORY/$name.json log=$OUTPUT_DIRECTORY/$name.log
  if [[ -n $(find "$result" -size +${max_output_bytes}c 2>/dev/null) ]]; then
    sed 's/"timeline":\[[^]]*\],//' "$result" | xz >"$result.xz" && rm "$result"
  fi
  [[ -z $(find "$log" -size +${max_log_bytes}c 2>/dev/null) ]] || xz -f "$log"
}

clean_up() {
  kill -KILL ${server_pid:-} ${router_pids:-} ${sampler_pid:-} ${generator_pid:-} ${checker_pid:-} 2>/dev/null || true
  wait 2>/dev/null
  rm -r "$work_directory"
  [[ -z ${memory_group:-} ]] || rmdir "$memory_group"
  compress_outputs
}

mkdir "$work_directory"
trap clean_up EXIT
ulimit -n "$(ulimit -Hn)"
write_configuration
if ((MACHINE_INDEX < member_count)); then
  [[ -z ${MEMORY_LIMIT_MIB:-} ]] || ((MACHINE_INDEX == witness_index)) || create_memory_group
  start_server
  record_samples >>"$OUTPUT_DIRECTORY/$name.samples.jsonl" 2>/dev/null &
  sampler_pid=$!
  start_time=$(wait_for_row start)
  record_usage &
  inject_faults
  roll_releases
  sleep_until $((start_time + duration))
else
  ((MACHINE_INDEX > member_count)) || prepare_cluster >/dev/null
  start_time=$(wait_for_row start)
  start_server
  start_further_routers
  record_usage &
  generate_load &
  generator_pid=$!
  roll_releases
  wait $generator_pid || exit_status=1
  wait_for_history_check
  report_completion >/dev/null
fi
end_time=$(wait_for_row end)
sleep_until "$end_time"
exit "${exit_status:-0}"
