#!/bin/bash
# steady.sh LAB FOLDER: 40 wallets pay each other 3,000 times on 7 nodes. FOLDER/before is a store from near the end.
mkdir -p "$2/run"
python3 - > "$2/trace" <<'END'
import json, random
random.seed(4711)
print(json.dumps({"op": "setup", "wallets": 40, "balance": 10**12}))
for n in range(3000):
    payer, payee = random.sample(range(40), 2)
    print(json.dumps({"op": "pay", "id": n, "at_ms": n * 30, "from": payer, "to": [[payee, random.randrange(10**6, 10**9)]]}))
END
"$1" run "$2/trace" --nodes 7 --threads 2 --dir "$2/run" > "$2/report" &
while kill -0 $! 2> /dev/null; do
    store=$(dirname "$(find "$2/run" -name origin -not -path '*/spare/*' | sort | head -1)")
    [ "$store" = . ] || { rm -rf "$2/before"; mv "$2/last" "$2/before"; cp -r "$store" "$2/last"; }
    sleep 2
done
