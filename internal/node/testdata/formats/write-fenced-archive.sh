#!/usr/bin/env bash
# Usage: write-fenced-archive.sh QUORATE OUTPUT.zip
# Writes the archive of TestArchivedFencedClusterIsRefusedAndRecovered with a released quorate executable. It needs jq and zip.
# The group names differ only in letter case, which only release 0.1.0 accepts.
set -euo pipefail
quorate=$(realpath "$1") output=$(realpath "$2") work=$(mktemp -d)
cd "$work"
"$quorate" dev --dir dev --base-port 0 --groups eu=2,EU=2,us=1 --no-witness --set lease=3s,disk_reserve=16MiB &
dev_pid=$!
trap 'kill $dev_pid; wait; rm -r "$work"' EXIT
until [ -e dev/cluster.json ]; do sleep 0.2; done

get_address() { jq -r --arg name "$1" '.nodes[] | select(.name == $name) | .client_address' dev/cluster.json; }
# add_one USER TABLE ID SCOPE NODE adds to a counter, and records the receipt.
add_one() {
  "$quorate" add "$2" counter 1 --user "$1" --id "$3" --scope "$4" --addr "$(get_address "$5")" --json |
    jq -c --arg user "$1" --arg table "$2" --arg id "$3" '{$user, $table, $id, position}' >>requests.jsonl
}

export QUORATE_ADDR QUORATE_USER QUORATE_PASSWORD
QUORATE_ADDR=$(get_address us1)
"$quorate" switchover eu1
"$quorate" table alter events --grant-threshold 0
echo archived | "$quorate" user create operator --right '*=admin'
QUORATE_USER=operator QUORATE_PASSWORD=archived
echo archived | "$quorate" user create application --right bookings=write,events=write
add_one operator bookings by-operator all us1
add_one application bookings by-application all us1

"$quorate" fault --dir dev pause EU2
aborted=$("$quorate" put bookings aborted v --id aborted --scope 'ALL CLUSTER ABORT ON (timeout=50ms)' 2>&1 || true)
[[ $aborted == *ABORTED* ]]
"$quorate" fault --dir dev resume EU2

# eu1 and eu2 hold the orphaned write. eu2 returns with it, but the ASYNC grant keeps the fence until eu1 does.
add_one application events before-fence async eu1
"$quorate" fault --dir dev partition eu1,eu2
add_one application events orphaned async eu1
sleep 0.3
"$quorate" fault --dir dev kill eu1
until "$quorate" status --json | jq -e '.leader != "" and (.fences | length) == 1' >/dev/null; do sleep 0.5; done
"$quorate" fault --dir dev heal
until find dev/eu2 -name '*orphan*' | grep -q .; do sleep 0.5; done
add_one application bookings after-fence majority us1
mkdir archive
"$quorate" backup --output archive/backup
sleep 1
"$quorate" fault --dir dev kill eu2 EU1 EU2 us1

# Numbered directories can be extracted on a file system that ignores letter case.
index=0
for name in eu1 eu2 EU1 EU2 us1; do cp -r "dev/$name" "archive/node$((index++))"; done
jq -s . requests.jsonl >archive/requests.json
cp dev/cluster.toml archive
(cd archive && zip -q -9 -r "$output" .)
