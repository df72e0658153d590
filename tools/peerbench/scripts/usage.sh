# The part of run-separate.sh that records where a machine's time goes during PROFILE_SPAN. It writes the line NAME.usage.txt,
# a Go profile NAME.pprof and, on the leader, NAME.confirmations, which tools/longtail reads.

# Prints "NAME VALUE" lines of counters. Times are in seconds.
list_usage_counters() {
  echo "elapsed $EPOCHREALTIME"
  awk '$1 == "cpu" { printf "user %.2f\nsystem %.2f\nidle %.2f\niowait %.2f\nsteal %.2f\n", ($2 + $3) / 100, ($4 + $7 + $8) / 100, $5 / 100, $6 / 100, $9 / 100 }' /proc/stat
  awk '{ printf "server %.2f\n", ($14 + $15) / 100 }' "/proc/$server_pid/stat"
  awk '$3 ~ /^(vd[a-z]|sd[a-z]|nvme[0-9]+n1)$/ { busy += $13; reads += $4; written += $10 }
    END { printf "disk_busy %.3f\ndisk_reads %.0f\ndisk_written_mb %.1f\n", busy / 1e3, reads, written * 512 / 1e6 }' /proc/diskstats
  curl -s -m 5 "$server_url/metrics" | awk '
    /^quorate_peer_sent_bytes_total/ { sent += $2 }
    /^quorate_loop_busy_seconds_total.*"engine"/ { print "engine_loop", $2 }
    /^quorate_work_seconds_sum.*"(log|apply)"/ { split($1, parts, "\""); print parts[2] "_busy", $2 }
    /^quorate_work_seconds_count.*"log"/ { print "log_syncs", $2 }
    END { printf "peer_sent_mb %.1f\n", sent / 1e6 }'
}

# Each figure of the line is a counter's growth per second.
record_usage() {
  [[ -n ${PROFILE_SPAN:-} ]] || return 0
  local server_url=http://$HOST_PREFIX$MACHINE_INDEX:7500 length=${PROFILE_SPAN#*+} prefix=$OUTPUT_DIRECTORY/$name before
  sleep_until $((start_time + ${PROFILE_SPAN%+*}))
  before=$(list_usage_counters)
  curl -sf -o "$prefix.confirmations" "$server_url/debug/confirmations?seconds=$length" &
  curl -sf -o "$prefix.pprof" "$server_url/debug/pprof/profile?seconds=$length" || sleep "$length"
  { echo "$before"; list_usage_counters; } | awk '
    !($1 in first) { first[$1] = $2; next }
    $1 == "elapsed" { elapsed = $2 - first[$1]; next }
    { printf "%s=%.2f ", $1, ($2 - first[$1]) / elapsed }
    END { print "" }' >"$prefix.usage.txt"
}
