#!/usr/bin/env bash
# Rehearses the festival on this machine: one channel of about 640 processes, for 150 s, on loopback.
#
# Usage: one_channel.sh BINARY_DIRECTORY OUTPUT_DIRECTORY [SHARD_OPTION...]
#
#   SHARD_CORES  The CPU list of each shard, separated by spaces. Default: "0 1 2 3 4 5 6 7".
#   BASE_PORT    The emulator's UDP port. Default: 10000.
#   TMPDIR       Holds the nodes' data, which is deleted at the end.
#
# The options go to `huddle-bench shard`, as in `--set seed=2` or `--huddle PATH`. The exit status is that of `merge`.
set -euo pipefail

if (($# < 2)); then
    echo "usage: $0 BINARY_DIRECTORY OUTPUT_DIRECTORY [SHARD_OPTION...]" >&2
    exit 2
fi
bench=$1/huddle-bench
output_directory=$2
shift 2
read -ra cpu_lists <<<"${SHARD_CORES:-0 1 2 3 4 5 6 7}"
hosts=$(printf '127.0.0.1,%.0s' "${cpu_lists[@]}")
start_unix_s=$(($(date +%s) + 3))
results_directory=$output_directory/results-$start_unix_s
mkdir -p "$results_directory"
data_directory=$(mktemp --directory)
trap 'jobs -pr | xargs --no-run-if-empty kill; wait; rm -rf "$data_directory"' EXIT

for index in "${!cpu_lists[@]}"; do
    taskset --cpu-list "${cpu_lists[index]}" "$bench" shard "$(dirname "$0")/one_channel.toml" "$@" \
        --index "$index" --hosts "${hosts%,}" --start-at "$start_unix_s" \
        --bind 127.0.0.1 --base-port "${BASE_PORT:-10000}" --port-stride 1000 \
        --data "$data_directory" --output "$results_directory" 2>"$output_directory/shard$index.log" &
done
# A shard that fails writes no result, which merge reports.
wait
"$bench" merge "$results_directory" --report "$output_directory/report.json" | tee "$output_directory/merge.txt"
