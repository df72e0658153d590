# The part of run-separate.sh for UPGRADE_BINARY, the next release or a test build (docs/internals/formats.md). During the load, one machine
# at a time moves to it, then back to SERVER_BINARY, then forward again, and the last one finalizes into NAME.upgrade.json.
# As docs/operations/maintenance.md requires, the routers move forward after the nodes, and back before them.
# The witness's machine meanwhile checks a recorded workload into NAME.history.json, with the quorate-verify in PATH and CHECKER_OPTIONS.
# A machine fails if the upgrade outlasts the load, so DURATION_SECONDS must allow about 10 s for each machine.

upgrade_delay_seconds=5

# The row counts the completed restarts.
wait_for_restart_count() {
  local count
  until count=$(quorate get events "restarts:$name" 2>/dev/null || echo 0) && ((count == $1)); do
    ((EPOCHSECONDS < start_time + duration)) || { echo "the load ended after $count restarts" >&2; return 1; }
    sleep "$(((count + 1 == $1) ? 2 : 10))e-1"
  done
}

wait_until_rejoined() {
  local version deadline=$((SECONDS + 60))
  version=$("$server_binary" --version)
  until quorate status --json | jq -e --arg name "${node_names[MACHINE_INDEX]}" --arg version "$version" \
    'all(.nodes[]; (.state | IN("leader", "streaming", "witness")) and (.name != $name or .version == $version))' >/dev/null; do
    ((SECONDS < deadline)) || { echo "${node_names[MACHINE_INDEX]} has not rejoined as $version" >&2; return 1; }
    sleep 0.2
  done
}

restart_server() {
  local previous_pid=$server_pid
  if ((MACHINE_INDEX < member_count)); then
    kill -TERM "$previous_pid"
    wait "$previous_pid"
    start_server
    wait_until_rejoined
  else
    start_server --take-over
    wait "$previous_pid"
  fi
}

roll_releases() {
  [[ -n ${UPGRADE_BINARY:-} ]] || return 0
  local binaries=("$UPGRADE_BINARY" "$server_binary" "$UPGRADE_BINARY") round
  local restart_indexes=("$MACHINE_INDEX" $((MACHINE_COUNT - 1 - MACHINE_INDEX)) "$MACHINE_INDEX")
  sleep_until "$start_time"
  if ((MACHINE_INDEX == witness_index)); then
    quorate-verify fault-suite --external --intact-disks --json --rate 1000 --duration "${duration}s" ${CHECKER_OPTIONS:-} \
      >"$OUTPUT_DIRECTORY/$name.history.json" 2>"$OUTPUT_DIRECTORY/$name.history.log" &
    checker_pid=$!
  fi
  sleep_until $((start_time + upgrade_delay_seconds))
  for round in "${!binaries[@]}"; do
    wait_for_restart_count $((round * MACHINE_COUNT + restart_indexes[round]))
    server_binary=${binaries[round]}
    restart_server
    quorate add events "restarts:$name" 1 >/dev/null
  done
  ((MACHINE_INDEX < MACHINE_COUNT - 1)) || quorate upgrade finalize --json >"$OUTPUT_DIRECTORY/$name.upgrade.json"
  if ((MACHINE_INDEX == witness_index)); then
    wait "$checker_pid" || exit_status=1
    quorate put events "checked:$name" 1 >/dev/null
  elif ((MACHINE_INDEX == MACHINE_COUNT - 1)); then
    ((EPOCHSECONDS < start_time + duration)) || { echo "the load ended before the finalization" >&2; return 1; }
  fi
}

# The checker's last reads need the cluster.
wait_for_history_check() { [[ -z ${UPGRADE_BINARY:-} ]] || wait_for_row checked >/dev/null; }
