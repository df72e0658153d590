#!/bin/sh
# Restarts no node, because an operator decides the order of an upgrade.
set -e
if ! getent passwd quorate >/dev/null; then
	useradd --system --user-group --home-dir /var/lib/quorate --shell /usr/sbin/nologin quorate
fi
if [ -d /run/systemd/system ]; then
	systemctl daemon-reload
fi
