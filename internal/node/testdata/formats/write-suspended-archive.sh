#!/usr/bin/env bash
# Usage: write-suspended-archive.sh QUORATE OUTPUT.zip
# Writes the archive of TestSuspendedWriteOfArchivedBackupIsLost with a released quorate executable. It needs jq and zip.
# The archive holds a backup that was taken while a write was suspended, the data directory that the same release
# restored from it, and a backup of that cluster.
set -euo pipefail
quorate=$(realpath "$1") output=$(realpath "$2") work=$(mktemp -d)
cd "$work"
mkdir archive
export QUORATE_ADDR

start_cluster() {
  "$quorate" dev --base-port 0 --no-witness --set lease=3s,disk_reserve=16MiB --dir "$@" &
  dev_pid=$!
  until [ -e "$1/cluster.json" ]; do sleep 0.2; done
  QUORATE_ADDR=$(jq -r '.nodes[0].client_address' "$1/cluster.json")
  until "$quorate" position >/dev/null; do sleep 0.2; done
}
stop_cluster() { kill "$dev_pid" && wait "$dev_pid"; }
trap 'kill $dev_pid 2>/dev/null || true; wait; rm -r "$work"' EXIT
# put_key NAME KEY SCOPE records the receipt's position under NAME.
put_key() { "$quorate" put bookings "$2" "$1" --scope "$3" --json | jq -c "{$1: .position}" >>positions.jsonl; }
suspend_write() {
  "$quorate" fault --dir source pause c1
  put_key "$1" k 'ALL CLUSTER ABORT ON (timeout=60s)' &
  put_pid=$!
  sleep 1
}
resume_write() { "$quorate" fault --dir source resume c1 && wait "$put_pid"; }

start_cluster source --groups a=1,b=1,c=1
"$quorate" switchover a1
suspend_write resumed
resume_write
suspend_write suspended
put_key later other majority
"$quorate" backup --output archive/backup
resume_write
stop_cluster

start_cluster restored --groups a=1 --restore archive/backup
"$quorate" backup --output archive/backup-of-restored
stop_cluster
cp -r restored/a1 archive/restored
jq -s add positions.jsonl >archive/positions.json
(cd archive && zip -q -9 -r "$output" .)
