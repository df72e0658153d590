#!/bin/sh
# Stands in for the quorate binary, as interfacebench's -executable, and gives each kind of process its own cores.
# QUORATE is the binary. NODE_CORES, ROUTER_CORES and JOB_CORES are lists for taskset.
case $1 in
router) cores=$ROUTER_CORES ;;
bench) cores=$JOB_CORES ;;
*) cores=$NODE_CORES ;;
esac
exec taskset -c "$cores" "$QUORATE" "$@"
