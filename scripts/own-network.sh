#!/bin/sh
# Runs a command in a network namespace of its own, so that no other test can take a port that it has
# let go. That needs root. Without it, the command shares the machine's ports.
PATH=$PATH:/usr/sbin
if unshare --net ip link set lo up 2>/dev/null; then
    exec unshare --net sh -c 'ip link set lo up && exec "$@"' sh "$@"
fi
exec "$@"
