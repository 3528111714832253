#!/usr/bin/env bash
# Times the acknowledgement of revocations on a new local cluster: with every gateway up, then with one paused.
# Usage: benchmarks/coordination/revocation-time.sh GATEWAY_COUNT. Needs curl and jq.
set -euo pipefail
gateway_count=${1:?usage: revocation-time.sh GATEWAY_COUNT}
modelpool=$(dirname "$0")/../../bin/modelpool
directory=$(mktemp -d)
trap '"$modelpool" down --dir "$directory" >/dev/null; rm -rf "$directory"' EXIT

start_seconds=$SECONDS
"$modelpool" up --dir "$directory" --empty --workers 2 --gateways "$gateway_count" >/dev/null
echo "$gateway_count gateways: up in $((SECONDS - start_seconds)) s"
controller=$(jq -r 'first(.nodes[] | select(.role == "controller")).http' "$directory/cluster.json")
gateway_pid=$(jq -r 'first(.nodes[] | select(.role == "gateway")).pid' "$directory/cluster.json")
echo "Authorization: Bearer $(<"$directory/admin.token")" >"$directory/headers"
for version in 0 1; do
  printf '{"compute_ms": 1, "load_ms": 0, "compute": "wait", "key": "%s"}\n' "$version" >"$directory/$version.model"
done
mapfile -t digests < <("$modelpool" push --dir "$directory" "$directory"/{0,1}.model | cut -d' ' -f1)

# Approves one of the two digests, which revokes the other, and prints the seconds until the reply.
revoke_digest() {
  curl --silent --show-error --fail --noproxy '*' --output /dev/null --write-out '%{time_total}\n' \
    --request PUT --header "@$directory/headers" "http://$controller/v1/pool?reapprove" \
    --data '{"models": [{"name": "model", "approved_digests": ["'"${digests[$1 % 2]}"'"], "quota": {"rate": 10}}]}'
}

revoke_digest 1 >/dev/null
for index in {0..49}; do revoke_digest "$index"; done | jq -rs 'sort | "all up: median \(.[25]) s, maximum \(.[-1]) s"'
((gateway_count > 1)) || exit 0
for index in 0 1 2; do
  kill -STOP "$gateway_pid"
  echo "one paused: $(revoke_digest "$index") s"
  kill -CONT "$gateway_pid"
  sleep 2
done
