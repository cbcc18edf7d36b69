#!/bin/bash
# Makes 40 payments with one `send --id` and one `sync` each, and leaves a node's store in OUT.
#     commands.sh THISTLE OUT
set -eu
thistle=$1 out=$2
scratch=$(mktemp -d "$out.XXXX")
export THISTLE_PASSPHRASE=
"$thistle" devnet --nodes 7 --dir "$scratch/net" > "$scratch/log" 2>&1 &
trap 'kill $! 2> /dev/null && wait; rm -rf "$scratch"' EXIT
until grep -q ready "$scratch/log"; do kill -0 $! && sleep 0.2; done
"$thistle" wallet --dir "$scratch/shop" create --network "$scratch/net/network.toml" > /dev/null
shop=$("$thistle" wallet --dir "$scratch/shop" address)
for number in $(seq 40); do
    "$thistle" wallet --dir "$scratch/net/treasury" send "$shop" 2.5 --id "order-$number" > /dev/null
    "$thistle" wallet --dir "$scratch/shop" sync > /dev/null
done
kill $! && wait
mv "$scratch/net/nodes/0/store" "$out"
