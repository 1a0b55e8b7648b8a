#!/usr/bin/env bash
# Usage: create-warehouses.sh CONFIG_MAP_PATH CATALOG... Creates the warehouses that have no ID yet, checks the others, and stores the IDs.
set -euo pipefail
shopt -s nullglob

catalogs=$(mktemp)
cat /etc/bobbin/config/common.properties /etc/bobbin/warehouses/*.properties >"$catalogs"
secrets=(/etc/bobbin/secret/*.properties)
mapfile -t mounts < <(jq --raw-output '.[] | "--mount=" + .mountPath' <<<"$VOLUME_MOUNTS")
/opt/bobbin/bin/bobbin warehouse create "${mounts[@]}" --config "$catalogs" "${secrets[@]/#/--config=}"
for catalog in "${@:2}"; do
  jq --raw-input --null-input --arg catalog "$catalog" \
    '{data: {"\($catalog).properties": ([inputs | select(startswith("catalog.\($catalog).warehouse-id=")) + "\n"] | last // "")}}' "$catalogs" |
    bash /etc/bobbin/config/call-api.sh "$1" --request PATCH --header "Content-Type: application/merge-patch+json" --data @- --output /dev/null
done
