#!/bin/bash
# Plays a trace on 7 nodes, each of which then holds everything, and leaves one node's store in OUT.
#     measure.sh THISTLE_LAB OUT market --rate 100 --seconds 90
#     cargo run -p thistle-node --example leftovers OUT
set -eu
lab=$1 out=$2
shift 2
scratch=$(mktemp -d "$out.XXXX")
trap 'rm -rf "$scratch"' EXIT
"$lab" trace "$@" | "$lab" run - --nodes 7 --threads 3 --dir "$scratch" > "$out.json" &
# The lab deletes its disks when it ends. Hard links outlive that, and show every write in place.
while kill -0 $! 2> /dev/null; do
    store=$(find "$scratch" -maxdepth 4 -type d -name store | sort | head -1) || true
    if [ -n "$store" ] && cp -al "$store" "$scratch/links" 2> /dev/null && [ -d "$store/tree" ]; then
        rm -rf "$out" && mv "$scratch/links" "$out"
    fi
    rm -rf "$scratch/links"
    sleep 0.5
done
wait $!
